/**
 * The follower role, and a broker's links to the other brokers. Runs on the event loop. Must not
 * depend on {@code owner} or {@code session}.
 */
@NullMarked
package io.orderbus.broker.follower;

import org.jspecify.annotations.NullMarked;
