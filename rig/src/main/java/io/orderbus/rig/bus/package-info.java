/**
 * The interface through which the load generator uses a system under test, and one adapter per
 * system. No method blocks, except to close a client. May depend on: workload, and the public API
 * of a system's client library.
 */
@NullMarked
package io.orderbus.rig.bus;

import org.jspecify.annotations.NullMarked;
