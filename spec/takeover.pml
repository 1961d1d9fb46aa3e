/* An owner's takeover: FENCING -> RECOVERING -> TAKEOVER_PROPOSED -> SERVING. RECOVERING may restart. */

#define REPLIES SELF.replies
#define HAS_REPLIED(unused1, target, unused2) REPLIES.hasReplied[target]

/* A member without the header counts as one with only the header, so that 0 can mean "no reply". */
#define REPORTED_END(target) MAX(OPEN_SEGMENT.storedEnd[target], OPEN_SEGMENT.startIndex)

#define NAMES_CURRENT_BOOT(target) \
    (OPEN_SEGMENT.membership[target] == SAME_BOOT && \
        !(OPEN_SEGMENT.isPartial && ENFORCES(PARTIAL_IS_NOT_AUTHORITATIVE)))

inline record_authoritative_end(target) {
    if
    :: REPLIES.lowestEnd == 0 || REPORTED_END(target) < REPLIES.lowestEnd ->
        REPLIES.secondLowestEnd = REPLIES.lowestEnd;
        REPLIES.lowestEnd = REPORTED_END(target)
    :: else ->
        REPLIES.secondLowestEnd = (REPLIES.secondLowestEnd == 0 || REPORTED_END(target) < REPLIES.secondLowestEnd ->
            REPORTED_END(target) : REPLIES.secondLowestEnd)
    fi
}

/* The target fences the epoch and its reply arrives. A fence whose reply is lost only makes the target drop appends. */
inline fence_target(target) {
    d_step {
        SELF.phase == FENCING && IS_MEMBER(SELF.openSegment, target, 0) && !HAS_REPLIED(0, target, 0) &&
            SELF.epoch >= fencedEpoch[target];
        fencedEpoch[target] = SELF.epoch;
        REPLIES.hasReplied[target] = true;
        if
        :: OPEN_SEGMENT.membership[target] == NEW_DISK -> REPLIES.newDiskCount++
        :: NAMES_CURRENT_BOOT(target) ||
            (OPEN_SEGMENT.membership[target] == NEW_BOOT && !ENFORCES(RESTARTED_IS_NOT_AUTHORITATIVE)) ->
            REPLIES.authoritativeCount++
        :: else
        fi;
        if
        :: NAMES_CURRENT_BOOT(target) ||
            (OPEN_SEGMENT.membership[target] == NEW_BOOT && !ENFORCES(TRUNCATION_IGNORES_RESTARTED)) ->
            record_authoritative_end(target)
        :: else
        fi;

        /* Without FENCE_NAMES_SEGMENT, the reply describes the newest segment on the target. */
        segmentIndex = SELF.openSegment;
        for (chainIndex : SELF.openSegment .. segmentCount - 1) {
            segmentIndex =
                (!ENFORCES(FENCE_NAMES_SEGMENT) && STORES(chainIndex, target, 0) -> chainIndex : segmentIndex)
        }
        REPLIES.secondHighestEnd = (PARTIAL_SEGMENTS ->
            MAX(REPLIES.secondHighestEnd, MIN(REPLIES.highestEnd, OPEN_SEGMENT.storedEnd[target])) : 0);
        if
        :: segments[segmentIndex].storedEnd[target] > REPLIES.highestEnd ->
            REPLIES.highestEnd = segments[segmentIndex].storedEnd[target];
            REPLIES.highestSegment = segmentIndex
        :: else
        fi;
        sort_targets()
    }
}

#define HAS_ENOUGH_REPLIES \
    (REPLIES.authoritativeCount >= MEMBER_COUNT(SELF.openSegment) - 1 || \
     (SUM_TARGETS(HAS_REPLIED, 0, 0) == MEMBER_COUNT(SELF.openSegment) && \
         (REPLIES.newDiskCount <= 1 || !ENFORCES(AT_MOST_ONE_NEW_DISK))))

/*
 * An entry that all members but one lack, by their authoritative replies, was never on two members, and never will be.
 * So no owner and no follower can commit it, although the remaining member may report it.
 */
#define AUTHORITATIVE_END \
    (MEMBER_COUNT(SELF.openSegment) == 2 || !ENFORCES(TRUNCATION_NEEDS_ALL_BUT_ONE) -> \
        REPLIES.lowestEnd : REPLIES.secondLowestEnd)
/* The end of the entries that two members report authoritatively. They are committed, although no broker may know it. */
#define QUORUM_END \
    (!ENFORCES(TAKEOVER_COMMIT_NEEDS_TWO) -> REPLIES.highestEnd : \
        (REPLIES.authoritativeCount == 3 -> REPLIES.secondLowestEnd : \
            (REPLIES.secondLowestEnd != 0 -> REPLIES.lowestEnd : 0)))
#define CAN_TRUNCATE (AUTHORITATIVE_END != 0 && REPLIES.highestEnd > AUTHORITATIVE_END)
#define HAS_OLD_DISK(segment, target, unused) \
    (segments[segment].membership[target] == NEW_BOOT && \
        segments[segment].storedEnd[target] < segments[segment].acknowledgedEnd[target])

/*
 * Copies the tail (W, T] to a new segment. T is any index from the end that the authoritative replies prove to the
 * highest one in any reply, since a broker may have read part of the tail before the last reply lowers its end.
 * W is startIndex - 1 or any higher index that some broker has committed,
 * which covers every source of W: fence replies, watermark, trim points, and what this broker learned as a follower.
 * The owner can first commit entries below QUORUM_END.
 */
inline recover_tail() {
    atomic {
        SELF.phase == FENCING && HAS_ENOUGH_REPLIES;
        do
        :: CAN_TRUNCATE ->
            d_step {
                REPLIES.highestEnd--;
                REACH_GOAL(TRUNCATION_AFTER_LOCAL_COMMIT, highestCommitIndex > owners[0].commitIndex);
                REACH_GOAL(TRUNCATION_WITH_OLD_DISK,
                    highestCommitIndex > 0 && SUM_TARGETS(HAS_OLD_DISK, SELF.openSegment, 0) > 0)
            }
        :: break
        od;
        SELF.commitIndex = OPEN_SEGMENT.startIndex - 1;
        do
        :: SELF.commitIndex < highestCommitIndex -> SELF.commitIndex++
        :: SELF.commitIndex >= highestCommitIndex && SELF.commitIndex + 1 < QUORUM_END ->
            d_step {
                SELF.commitIndex++;
                publish_entry(SELF.commitIndex, OPEN_SEGMENT.payload[SELF.commitIndex])
            }
        :: break
        od;
        SELF.phase = RECOVERING;
        REPLIES.highestEnd = MAX(REPLIES.highestEnd, SELF.commitIndex + 1);
        open_segment(SELF.commitIndex + 1, REPLIES.highestSegment, REPLIES.highestEnd - 1);
        skip;
        d_step {
            SELF.replicatedEnd = (PARTIAL_SEGMENTS && REPLIES.newDiskCount == 0 &&
                SUM_TARGETS(HAS_REPLIED, 0, 0) == MEMBER_COUNT(SELF.openSegment) ->
                MAX(REPLIES.secondHighestEnd, 1) : 0);
            REPLIES.secondHighestEnd = 0;
            for (targetIndex : 0 .. TARGET_COUNT - 1) { REPLIES.hasReplied[targetIndex] = false }
            REPLIES.authoritativeCount = 0;
            REPLIES.newDiskCount = 0;
            REPLIES.lowestEnd = 0;
            REPLIES.secondLowestEnd = 0;
            REPLIES.highestEnd = 0;
            REPLIES.highestSegment = 0
        }
    }
}

inline restart_takeover() {
    d_step {
        SELF.phase == RECOVERING && takeoverRestartCount < MAX_TAKEOVER_RESTARTS;
        takeoverRestartCount++;
        SELF.phase = FENCING;
        SELF.newSegment = 0;
        SELF.commitIndex = 0
    }
}

#define IS_TAIL_SYNCED \
    (NEW_SEGMENT.sentIndex < NEW_SEGMENT.startIndex || HAS_QUORUM(SELF.newSegment, NEW_SEGMENT.sentIndex))
#define IS_HEADER_SYNCED HAS_QUORUM(SELF.newSegment, NEW_SEGMENT.startIndex - 1)

inline propose_takeover() {
    d_step {
        SELF.phase == RECOVERING &&
            (IS_HEADER_SYNCED || !ENFORCES(TAKEOVER_SYNCS_HEADER)) &&
            (IS_TAIL_SYNCED || !ENFORCES(TAKEOVER_SYNCS_TAIL));
        NEW_SEGMENT.isProposed = true;
        SELF.phase = TAKEOVER_PROPOSED
    }
}
