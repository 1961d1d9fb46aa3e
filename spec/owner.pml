/* A broker that is granted one epoch. It never learns that it was deposed, so only the targets can stop it. */

#define IS_SERVING (SELF.phase == SERVING || IS_ROLLING)
#define IS_JOINT (SELF.phase == JOINT || SELF.phase == ROLL_PROPOSED)

inline send_entry(segment, flag) {
    segments[segment].sentIndex = entryIndex;
    segments[segment].payload[entryIndex] = ownerId + 1;
    segments[segment].isFlagged[entryIndex] = flag
}

inline append_entry() {
    d_step {
        IS_SERVING && OPEN_SEGMENT.sentIndex < MAX_INDEX;
        entryIndex = OPEN_SEGMENT.sentIndex + 1;
        if
        :: IS_ROLLING ->
            send_entry(SELF.openSegment, !ENFORCES(NO_FLAG_DURING_ROLL));
            send_entry(SELF.newSegment, !ENFORCES(NO_FLAG_DURING_ROLL))
        :: else ->
            send_entry(SELF.openSegment, true);
            SELF.lastFlaggedIndex = entryIndex
        fi
    }
}

inline advance_commit_index() {
    d_step {
        IS_SERVING &&
            (HAS_QUORUM(SELF.openSegment, SELF.commitIndex + 1) || (IS_JOINT && !ENFORCES(JOINT_NEEDS_OLD_QUORUM))) &&
            (!IS_JOINT || HAS_NEW_QUORUM(SELF.commitIndex + 1) || !ENFORCES(JOINT_NEEDS_NEW_QUORUM)) &&
            SELF.commitIndex < OPEN_SEGMENT.sentIndex;
        SELF.commitIndex++;
        publish_entry(SELF.commitIndex, OPEN_SEGMENT.payload[SELF.commitIndex]);
        check_commit_goals()
    }
}

/*
 * The owner sees its new segment in the chain, which ends a takeover or a roll. A takeover commits its whole tail in
 * this step: an earlier owner may have committed any of it, and a roll protects only entries up to commitIndex.
 */
inline confirm_new_segment() {
    d_step {
        (SELF.phase == TAKEOVER_PROPOSED || SELF.phase == ROLL_PROPOSED) && !NEW_SEGMENT.isPartial &&
            IS_IN_CHAIN(SELF.newSegment, controller.chainLength);
        do
        :: SELF.phase == TAKEOVER_PROPOSED && SELF.commitIndex < NEW_SEGMENT.sentIndex &&
            ENFORCES(TAKEOVER_COMMITS_TAIL) ->
            SELF.commitIndex++;
            publish_entry(SELF.commitIndex, NEW_SEGMENT.payload[SELF.commitIndex])
        :: else -> break
        od;
        SELF.openSegment = SELF.newSegment;
        SELF.newSegment = 0;
        SELF.phase = SERVING
    }
}

proctype Owner(byte ownerId) {
    do
    :: FOR_ANY_TARGET(fence_target)
    :: recover_tail()
    :: restart_takeover()
    :: propose_takeover()
    :: propose_partial_segment()
    :: confirm_partial_segment()
    :: continue_takeover()
    :: confirm_new_segment()
    :: append_entry()
    :: advance_commit_index()
    :: start_roll()
    :: enter_joint_phase()
    :: propose_roll()
    :: abandon_roll()
    od
}
