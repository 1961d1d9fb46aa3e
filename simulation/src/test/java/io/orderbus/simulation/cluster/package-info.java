/**
 * A whole cluster of production nodes and clients on simulated time, with injectable faults.
 * Single-threaded. May depend on: history.
 */
@NullMarked
package io.orderbus.simulation.cluster;

import org.jspecify.annotations.NullMarked;
