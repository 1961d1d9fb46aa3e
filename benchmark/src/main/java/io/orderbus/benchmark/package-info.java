/**
 * What the peers have in common as systems of the rig. Each class states its threading. May depend
 * on: the rig.
 */
@NullMarked
package io.orderbus.benchmark;

import org.jspecify.annotations.NullMarked;
