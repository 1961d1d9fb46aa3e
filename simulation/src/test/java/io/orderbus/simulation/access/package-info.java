/** The rights that a cluster stores, under faults. */
package io.orderbus.simulation.access;
