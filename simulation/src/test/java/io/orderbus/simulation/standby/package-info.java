/** A primary and a standby cluster on one simulated network. */
package io.orderbus.simulation.standby;
