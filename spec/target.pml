/* A storage target. Its fence reply is part of fence_target in takeover.pml. */

#define STORED_END(segment) segments[segment].storedEnd[targetId]
#define MEMBERSHIP(segment) segments[segment].membership[targetId]

/* The only index that the target accepts: the header's, or the one after its last entry. */
#define NEXT_INDEX(segment) MAX(STORED_END(segment), segments[segment].startIndex - 1)

#define PASSES_BOOT_ID_CHECK(segment, rule) \
    (MEMBERSHIP(segment) == SAME_BOOT || (!ENFORCES(rule) && MEMBERSHIP(segment) == NEW_BOOT))

/* Accepts, syncs and acknowledges one entry. */
inline store_next_entry(segment) {
    STORED_END(segment) = NEXT_INDEX(segment) + 1;
    segments[segment].acknowledgedEnd[targetId] = MAX(segments[segment].acknowledgedEnd[targetId], STORED_END(segment))
}

inline accept_append(segment) {
    d_step {
        PASSES_BOOT_ID_CHECK(segment, APPEND_CHECKS_BOOT_ID) && segments[segment].epoch >= fencedEpoch[targetId] &&
            NEXT_INDEX(segment) <= segments[segment].sentIndex;
        store_next_entry(segment)
    }
}

/*
 * Another member forwards an entry as it arrives, whatever its own fence and disk say. So the copy can come at any
 * time after the owner's send. It never creates a segment, and only its receiver acknowledges it.
 */
inline accept_forwarded_append(segment) {
    d_step {
        STORED_END(segment) > 0 && PASSES_BOOT_ID_CHECK(segment, FORWARDED_CHECKS_BOOT_ID) &&
            (segments[segment].epoch >= fencedEpoch[targetId] || !ENFORCES(FORWARDED_CHECKS_FENCE)) &&
            NEXT_INDEX(segment) <= segments[segment].sentIndex;
        store_next_entry(segment)
    }
}

#define CAN_RESTART (targetRestartCount < MAX_TARGET_RESTARTS)

/* Loses the fence and changes the bootId. newMembership is NEW_DISK if the diskId changes too. */
inline restart_process(newMembership) {
    targetRestartCount++;
    fencedEpoch[targetId] = 0;
    for (segmentIndex : 0 .. segmentCount - 1) {
        MEMBERSHIP(segmentIndex) =
            (MEMBERSHIP(segmentIndex) == NOT_MEMBER -> NOT_MEMBER : MAX(MEMBERSHIP(segmentIndex), newMembership))
    }
    skip
}

inline restart_with_intact_disk() {
    d_step { CAN_RESTART; restart_process(NEW_BOOT) }
}

inline restart_with_empty_disk() {
    d_step {
        CAN_RESTART && diskFaultCount < MAX_DISK_FAULTS;
        diskFaultCount++;
        for (segmentIndex : 0 .. segmentCount - 1) { STORED_END(segmentIndex) = 0 }
        restart_process(NEW_DISK)
    }
}

inline lose_last_entry(segment) {
    d_step {
        STORED_END(segment) > 0;
        STORED_END(segment) = (STORED_END(segment) > segments[segment].startIndex -> STORED_END(segment) - 1 : 0)
    }
}

#define STORES_ANY_SEGMENT \
    (STORED_END(0) + STORED_END(1) + STORED_END(2 % MAX_SEGMENTS) + STORED_END(3 % MAX_SEGMENTS) > 0)

/* Each segment loses any suffix, and the diskId stays the same. This must be the only disk fault. */
inline restart_with_old_disk() {
    atomic {
        CAN_RESTART && MAX_DISK_FAULTS == 1 && diskFaultCount == 0 && STORES_ANY_SEGMENT;
        FOR_ANY_SEGMENT(lose_last_entry);
        do
        :: FOR_ANY_SEGMENT(lose_last_entry)
        :: break
        od;
        diskFaultCount++;
        d_step { restart_process(NEW_BOOT) }
    }
}

inline fence_from_snapshot() {
    d_step { snapshotEpoch > fencedEpoch[targetId]; fencedEpoch[targetId] = snapshotEpoch }
}

/* A segmentId orders first by epoch, then by the owner's counter. */
#define SEGMENT_ID(segment) \
    (segments[segment].epoch * MAX_SEGMENTS + (ENFORCES(SEGMENT_IDS_INCREASE) -> segment : -(segment)))

#define IS_SUPERSEDED(segment) \
    ((ENFORCES(DELETE_USES_ONE_SNAPSHOT) -> snapshotEpoch : controller.epoch) > segments[segment].epoch || \
     SEGMENT_ID(controller.chain[snapshotChainLength - 1]) > SEGMENT_ID(segment))

inline delete_segment(segment) {
    d_step {
        snapshotChainLength > 0 && STORED_END(segment) > 0 && !IS_IN_CHAIN(segment, snapshotChainLength) &&
            (!ENFORCES(DELETE_NEEDS_SUPERSESSION) || IS_SUPERSEDED(segment));
        STORED_END(segment) = 0;
        REACH_GOAL(SEGMENT_DELETED, snapshotEpoch == segments[segment].epoch)
    }
}

proctype Target(byte targetId) {
    do
    :: atomic {
        if
        :: FOR_ANY_SEGMENT(accept_append)
        :: FOR_ANY_SEGMENT(accept_forwarded_append)
        :: restart_with_intact_disk()
        :: restart_with_empty_disk()
        :: restart_with_old_disk()
        :: fence_from_snapshot()
        :: FOR_ANY_SEGMENT(delete_segment)
        fi;
        skip;
        d_step { sort_targets() }
    }
    od
}
