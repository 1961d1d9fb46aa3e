/**
 * Failure detection and the assignment of owners. It only proposes changes, so safety never depends
 * on it. No I/O. Not thread-safe. May depend on: state, protocol, node.
 */
@NullMarked
package io.orderbus.controller.ownership;

import org.jspecify.annotations.NullMarked;
