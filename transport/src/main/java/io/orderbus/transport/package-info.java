/**
 * The event loop and the network, as interfaces: all that a state machine sees of time, randomness
 * and other processes. Netty implements them in production, and a seeded scheduler in simulation.
 * Unless stated otherwise, everything here is called on the event loop's thread.
 */
@NullMarked
package io.orderbus.transport;

import org.jspecify.annotations.NullMarked;
