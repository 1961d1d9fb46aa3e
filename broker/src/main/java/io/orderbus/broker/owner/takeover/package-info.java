/**
 * Recovers the log for a new epoch: from the open segment, from the object store, or after an
 * accepted loss. Runs on the event loop. Among the packages of {@code owner}, it may depend only on
 * {@code proposal} and {@code offload}.
 */
@NullMarked
package io.orderbus.broker.owner.takeover;

import org.jspecify.annotations.NullMarked;
