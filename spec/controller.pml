/* The controller, as one linearizable state machine. */

/* Assigns the next owner, at any time: failure detection may be wrong. */
inline grant_epoch() {
    d_step {
        controller.grantCount < MAX_OWNERS;
        controller.epoch = controller.epoch + (ENFORCES(ONE_TAKEOVER_PER_EPOCH) -> 1 : 0);
        owners[controller.grantCount].epoch = controller.epoch;
        owners[controller.grantCount].openSegment = LAST_CHAIN_SEGMENT;
        owners[controller.grantCount].phase = FENCING;
        controller.grantCount++
    }
}

inline commit_chain(segment) {
    d_step {
        segments[segment].isProposed &&
            segments[segment].epoch == controller.epoch &&
            segments[segment].predecessor == LAST_CHAIN_SEGMENT;
        controller.chain[controller.chainLength] = segment;
        controller.chainLength++
    }
}

inline publish_snapshot() {
    d_step {
        SNAPSHOTS;
        snapshotEpoch = controller.epoch;
        snapshotChainLength = controller.chainLength
    }
}

proctype Controller() {
    do
    :: grant_epoch()
    :: FOR_ANY_SEGMENT(commit_chain)
    :: publish_snapshot()
    od
}
