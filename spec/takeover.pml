/* An owner's takeover: FENCING -> RECOVERING -> TAKEOVER_PROPOSED -> SERVING. RECOVERING may restart. */

#define REPLIES SELF.replies
#define HAS_REPLIED(unused1, target, unused2) REPLIES.hasReplied[target]

/* The target fences the epoch and its reply arrives. A fence whose reply is lost only makes the target drop appends. */
inline fence_target(target) {
    d_step {
        SELF.phase == FENCING && IS_MEMBER(SELF.openSegment, target, 0) && !HAS_REPLIED(0, target, 0) &&
            SELF.epoch >= fencedEpoch[target];
        fencedEpoch[target] = SELF.epoch;
        REPLIES.hasReplied[target] = true;
        if
        :: OPEN_SEGMENT.membership[target] == NEW_DISK -> REPLIES.newDiskCount++
        :: OPEN_SEGMENT.membership[target] == SAME_BOOT ||
            (OPEN_SEGMENT.membership[target] == NEW_BOOT && !ENFORCES(RESTARTED_IS_NOT_AUTHORITATIVE)) ->
            REPLIES.authoritativeCount++
        :: else
        fi;

        /* Without FENCE_NAMES_SEGMENT, the reply describes the newest segment on the target. */
        segmentIndex = SELF.openSegment;
        for (chainIndex : SELF.openSegment .. segmentCount - 1) {
            segmentIndex =
                (!ENFORCES(FENCE_NAMES_SEGMENT) && STORES(chainIndex, target, 0) -> chainIndex : segmentIndex)
        }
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
 * Copies the tail (W, T] to a new segment. W is startIndex - 1 or any higher index that some broker has committed,
 * which covers every source of W: fence replies, watermark, trim points, and what this broker learned as a follower.
 */
inline recover_tail() {
    atomic {
        SELF.phase == FENCING && HAS_ENOUGH_REPLIES;
        SELF.commitIndex = OPEN_SEGMENT.startIndex - 1;
        do
        :: SELF.commitIndex < highestCommitIndex -> SELF.commitIndex++
        :: break
        od;
        SELF.phase = RECOVERING;
        REPLIES.highestEnd = MAX(REPLIES.highestEnd, SELF.commitIndex + 1);
        open_segment(SELF.commitIndex + 1, REPLIES.highestSegment, REPLIES.highestEnd - 1);
        skip;
        d_step {
            for (targetIndex : 0 .. TARGET_COUNT - 1) { REPLIES.hasReplied[targetIndex] = false }
            REPLIES.authoritativeCount = 0;
            REPLIES.newDiskCount = 0;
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
