/** Seeded, deterministic simulation of a whole cluster. */
@NullMarked
package io.orderbus.simulation;

import org.jspecify.annotations.NullMarked;
