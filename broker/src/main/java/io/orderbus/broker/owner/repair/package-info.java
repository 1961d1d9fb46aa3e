/**
 * Finds the closed segments that lack a replica, and copies them. Runs on the event loop. Among the
 * packages of {@code owner}, it may depend only on {@code proposal} and {@code replication}.
 */
@NullMarked
package io.orderbus.broker.owner.repair;

import org.jspecify.annotations.NullMarked;
