/**
 * Everything that follows deterministically from a workload and its seed: the clients and the
 * worker processes that host them, send times, record identities and payloads. The runner and every
 * worker compute the same plan independently. Immutable, except {@link
 * io.orderbus.rig.plan.Schedule}. May depend on: workload.
 */
@NullMarked
package io.orderbus.rig.plan;

import org.jspecify.annotations.NullMarked;
