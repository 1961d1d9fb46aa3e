/**
 * Runs whose topology, load and faults are drawn from a seed. Each run is single-threaded. May
 * depend on: cluster, history.
 */
@NullMarked
package io.orderbus.simulation.random;

import org.jspecify.annotations.NullMarked;
