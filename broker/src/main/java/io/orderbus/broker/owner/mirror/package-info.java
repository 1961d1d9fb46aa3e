/**
 * Fills the log of a standby cluster's stream with the primary's entries. Runs on the event loop.
 * Among the packages of {@code owner}, it may depend only on {@code proposal} and {@code offload}.
 */
@NullMarked
package io.orderbus.broker.owner.mirror;

import org.jspecify.annotations.NullMarked;
