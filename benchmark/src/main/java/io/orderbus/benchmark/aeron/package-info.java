/**
 * Aeron Cluster as a system of the rig: a clustered service that numbers batches, and its clients.
 * Each class states its threading. May depend on: the rig, the parent package, Aeron and Agrona.
 */
@NullMarked
package io.orderbus.benchmark.aeron;

import org.jspecify.annotations.NullMarked;
