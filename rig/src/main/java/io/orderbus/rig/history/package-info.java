/**
 * What the clients of a run sent and received, and the checker of that record. Workers write to
 * memory-mapped files, which survive the kill of a process and keep the record off the heap. Times
 * are nanoseconds from the end of the warm-up. Each class states its threading. May depend on:
 * workload, plan.
 */
@NullMarked
package io.orderbus.rig.history;

import org.jspecify.annotations.NullMarked;
