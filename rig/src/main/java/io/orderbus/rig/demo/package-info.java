/**
 * {@code orderbus demo}: the example gateways and matcher on a local cluster, through a failure,
 * with a checked history. Each zone has one client, and each gateway and matcher one thread. May
 * depend on: examples, the public client API, and rig.environment's exception.
 */
@NullMarked
package io.orderbus.rig.demo;

import org.jspecify.annotations.NullMarked;
