/**
 * Hosts, links, disks and processes on one Linux machine, and the primitives that make them fail.
 * Everything but {@link io.orderbus.rig.environment.Sandbox#run} is called inside a sandbox. Each
 * class states its threading. Depends on no other package of the project.
 */
@NullMarked
package io.orderbus.rig.environment;

import org.jspecify.annotations.NullMarked;
