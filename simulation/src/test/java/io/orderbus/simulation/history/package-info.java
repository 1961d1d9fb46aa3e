/**
 * What clients sent and received, checked against the guarantees as it happens. Single-threaded.
 * Must not depend on: cluster, broker, storage, controller.
 */
@NullMarked
package io.orderbus.simulation.history;

import org.jspecify.annotations.NullMarked;
