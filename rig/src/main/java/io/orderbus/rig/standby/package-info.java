/** The operator of a run with two regions, and its checks of the standby against the history. */
@NullMarked
package io.orderbus.rig.standby;

import org.jspecify.annotations.NullMarked;
