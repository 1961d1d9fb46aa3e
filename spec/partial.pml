/* A takeover that opens a partial segment: RECOVERING -> TAKEOVER_PROPOSED -> PARTIAL -> RECOVERING. */

#define CAN_PROPOSE_PARTIAL \
    (PARTIAL_SEGMENTS && SELF.phase == RECOVERING && SELF.replicatedEnd != 0 && IS_HEADER_SYNCED)

/* No entry loses a copy: two members have those that had two, and one member has the rest. */
inline propose_partial_segment() {
    d_step {
        CAN_PROPOSE_PARTIAL && !IS_TAIL_SYNCED &&
            (HAS_QUORUM(SELF.newSegment, SELF.replicatedEnd - 1) || !ENFORCES(PARTIAL_KEEPS_TWO_COPIES)) &&
            (SUM_TARGETS(HAS_ACKNOWLEDGED, SELF.newSegment, NEW_SEGMENT.sentIndex) > 0 ||
                !ENFORCES(PARTIAL_KEEPS_TAIL));
        NEW_SEGMENT.isProposed = true;
        NEW_SEGMENT.isPartial = true;
        SELF.phase = TAKEOVER_PROPOSED
    }
}

/* The owner sees the partial segment in the chain, and commits the entries that two members have. */
inline confirm_partial_segment() {
    d_step {
        SELF.phase == TAKEOVER_PROPOSED && NEW_SEGMENT.isPartial &&
            IS_IN_CHAIN(SELF.newSegment, controller.chainLength);
        do
        :: HAS_QUORUM(SELF.newSegment, SELF.commitIndex + 1) ->
            SELF.commitIndex++;
            publish_entry(SELF.commitIndex, NEW_SEGMENT.payload[SELF.commitIndex])
        :: else -> break
        od;
        SELF.openSegment = SELF.newSegment;
        SELF.newSegment = 0;
        SELF.phase = PARTIAL
    }
}

/* The same owner copies the rest of the tail without another fence. */
inline continue_takeover() {
    atomic {
        SELF.phase == PARTIAL && takeoverRestartCount < MAX_TAKEOVER_RESTARTS;
        takeoverRestartCount++;
        SELF.phase = RECOVERING;
        open_segment(SELF.commitIndex + 1, SELF.openSegment, OPEN_SEGMENT.sentIndex)
    }
}
