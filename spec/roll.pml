/* An owner's roll: SERVING -> COPYING -> JOINT -> ROLL_PROPOSED -> SERVING. COPYING and JOINT may be abandoned. */

#define IS_ROLLING (SELF.phase == COPYING || SELF.phase == JOINT || SELF.phase == ROLL_PROPOSED)

/* Without SYNC_ACK_NAMES_SEGMENT, a member's acknowledgement for the old segment counts for the new one. */
#define HAS_ACKNOWLEDGED_NEW(unused, target, index) \
    (HAS_ACKNOWLEDGED(SELF.newSegment, target, index) || \
     (!ENFORCES(SYNC_ACK_NAMES_SEGMENT) && HAS_ACKNOWLEDGED(SELF.newSegment, target, 0) && \
         HAS_ACKNOWLEDGED(SELF.openSegment, target, index)))
#define HAS_NEW_QUORUM(index) (SUM_TARGETS(HAS_ACKNOWLEDGED_NEW, 0, index) >= 2)

inline start_roll() {
    atomic {
        rollCount < MAX_ROLLS &&
            (SELF.phase == SERVING || (SELF.phase == ROLL_PROPOSED && !ENFORCES(NO_ROLL_AFTER_PROPOSAL)));
        rollCount++;
        SELF.phase = COPYING;
        open_segment(SELF.commitIndex + 1, SELF.openSegment, OPEN_SEGMENT.sentIndex)
    }
}

inline enter_joint_phase() {
    d_step { SELF.phase == COPYING; SELF.phase = JOINT }
}

/*
 * The new quorum must hold every entry that can commit on the old quorum alone. Besides those up to commitIndex, that
 * is every flagged entry: a follower may commit one at any time, without the owner's knowledge.
 */
inline propose_roll() {
    d_step {
        SELF.phase == JOINT &&
            HAS_NEW_QUORUM((ENFORCES(ROLL_SYNCS_COMMITTED) -> SELF.commitIndex : NEW_SEGMENT.startIndex - 1)) &&
            (SELF.lastFlaggedIndex < NEW_SEGMENT.startIndex || HAS_NEW_QUORUM(SELF.lastFlaggedIndex) ||
                !ENFORCES(ROLL_SYNCS_FLAGGED));
        NEW_SEGMENT.isProposed = true;
        SELF.phase = ROLL_PROPOSED
    }
}

inline abandon_roll() {
    d_step {
        IS_ROLLING && (SELF.phase != ROLL_PROPOSED || !ENFORCES(NO_ABANDON_AFTER_PROPOSAL));
        SELF.newSegment = 0;
        SELF.phase = SERVING
    }
}
