/**
 * The load generator. {@link io.orderbus.rig.load.LoadSession} runs in the runner's process, and
 * steers the worker processes through a memory-mapped file, which no network fault can affect. Each
 * task of a worker belongs to one thread. May depend on: workload, plan, history, bus.
 */
@NullMarked
package io.orderbus.rig.load;

import org.jspecify.annotations.NullMarked;
