/**
 * The model and parser of {@code workloads/FORMAT.md}. All types are immutable. Times are in
 * nanoseconds, and points in time count from the end of the warm-up. Depends on no other package of
 * the project.
 */
@NullMarked
package io.orderbus.rig.workload;

import org.jspecify.annotations.NullMarked;
