/** A seeded, single-threaded implementation of the event loop and the network, for tests. */
package io.orderbus.transport.simulated;
