/**
 * Runs one workload: builds the topology, starts servers and workers, applies the faults on time,
 * and writes the report. The main thread follows the schedule; each process has one thread for its
 * faults, and one more samples the cluster. May depend on every other package of the rig.
 */
@NullMarked
package io.orderbus.rig.runner;

import org.jspecify.annotations.NullMarked;
