/** The workload runner, fault injector and demo. */
@NullMarked
package io.orderbus.rig;

import org.jspecify.annotations.NullMarked;
