/** Tests of a cluster that gets more writes than it can commit, or whose disks are all slow. */
package io.orderbus.simulation.overload;
