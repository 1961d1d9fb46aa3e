/* Reachability goals that hold when an owner commits a new entry. They show that the protocol's paths complete. */

#define PREDECESSOR segments[OPEN_SEGMENT.predecessor]
#define IS_AFTER_TAKEOVER (PREDECESSOR.epoch < SELF.epoch)
#define HAS_RECOVERED_ENTRY (OPEN_SEGMENT.payload[OPEN_SEGMENT.startIndex] != ownerId + 1)
#define HAS_REJOINED(unused, target, oldMembership) \
    (PREDECESSOR.membership[target] == oldMembership && OPEN_SEGMENT.membership[target] == SAME_BOOT)

inline check_commit_goals() {
    REACH_GOAL(TAKEOVER_RECOVERS_TAIL, IS_AFTER_TAKEOVER && HAS_RECOVERED_ENTRY);
    REACH_GOAL(TAKEOVER_DROPS_TAIL, IS_AFTER_TAKEOVER &&
        COPY_COUNT(OPEN_SEGMENT.predecessor, SELF.commitIndex) > 0);
    REACH_GOAL(TAKEOVER_RAISES_START, IS_AFTER_TAKEOVER && OPEN_SEGMENT.startIndex > PREDECESSOR.startIndex);
    /* Two members restarted before the segment was opened, one of them with an empty disk. */
    REACH_GOAL(TAKEOVER_AFTER_DISK_FAULT, IS_AFTER_TAKEOVER && HAS_RECOVERED_ENTRY &&
        SUM_TARGETS(HAS_REJOINED, 0, NEW_DISK) == 1 && SUM_TARGETS(HAS_REJOINED, 0, NEW_BOOT) == 1);
    REACH_GOAL(RESTARTED_TAKEOVER_COMMITS, IS_AFTER_TAKEOVER && SELF.openSegment == 2 &&
        segments[1].epoch == SELF.epoch);
    REACH_GOAL(TAKEOVER_AFTER_ROLL, IS_AFTER_TAKEOVER && PREDECESSOR.epoch == 1 && OPEN_SEGMENT.predecessor > 0);
    REACH_GOAL(ROLL_COMPLETES, SELF.openSegment > 0 && !IS_AFTER_TAKEOVER);
    REACH_GOAL(COMMIT_WHILE_COPYING, SELF.phase == COPYING && !HAS_NEW_QUORUM(SELF.commitIndex));
    REACH_GOAL(COMMIT_WHILE_PROPOSED, SELF.phase == ROLL_PROPOSED);
    REACH_GOAL(TWO_MEMBER_COMMIT, MEMBER_COUNT(SELF.openSegment) == 2)
}
