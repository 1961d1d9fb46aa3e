/*
 * Safety model of one stream's replication protocol. README.md explains the invariants, bounds and simplifications.
 *
 * Every step is atomic. There are no channels: a sent message is recorded in a variable that only grows, and its
 * receiver may act on it at any later time, repeatedly, or never. That covers delay, reordering, duplication, loss
 * and partitions. A broker that crashes or pauses is a process that takes no steps.
 */

#include "parameters.pml"
#include "state.pml"
#include "symmetry.pml"
#include "invariants.pml"
#include "controller.pml"
#include "target.pml"
#include "takeover.pml"
#include "partial.pml"
#include "roll.pml"
#include "goals.pml"
#include "owner.pml"
#include "follower.pml"

/* Initial state: owner 0 serves epoch 1 on segment 0, whose header is synced on targets 0, 1 and 2. */
init {
    byte id;
    atomic {
        controller.epoch = 1;
        controller.grantCount = 1;
        controller.chainLength = 1;
        segmentCount = 1;
        segments[0].epoch = 1;
        segments[0].startIndex = 1;
        owners[0].epoch = 1;
        owners[0].phase = SERVING;
        for (id : 0 .. 2) {
            segments[0].membership[id] = SAME_BOOT;
            segments[0].storedEnd[id] = 1;
            segments[0].acknowledgedEnd[id] = 1
        }
        for (id : 0 .. TARGET_COUNT - 1) { run Target(id) }
        for (id : 0 .. MAX_OWNERS - 1) { run Owner(id) }
        run Controller();
        run Follower();
        run InvariantMonitor()
    }
}
