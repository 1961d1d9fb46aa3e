/**
 * The systems that the rig can run: which servers each needs, how they start, and how to ask who
 * owns a stream. Each class states its threading. May depend on: workload, environment, and the
 * public client API of a system.
 */
@NullMarked
package io.orderbus.rig.system;

import org.jspecify.annotations.NullMarked;
