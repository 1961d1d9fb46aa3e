/**
 * The replicated state machine: deterministic, with no clock and no I/O. Not thread-safe. May
 * depend on: protocol.
 */
@NullMarked
package io.orderbus.controller.state;

import org.jspecify.annotations.NullMarked;
