/**
 * Scripted failure scenarios on a simulated cluster, one test for each. Single-threaded, and all
 * times are simulated. May depend on: the simulated cluster, its histories, and the wire protocol.
 */
package io.orderbus.simulation.scenario;
