/* Followers. They learn that an entry is committed from two sync notices, or from the owner's commit notice. */

/* Without SYNC_NOTICE_NAMES_SEGMENT, a notice for the next segment of the same epoch counts for this one. */
#define SUCCESSOR(segment) ((segment + 1) % MAX_SEGMENTS)
#define HAS_SENT_NOTICE(segment, target, index) \
    (HAS_ACKNOWLEDGED(segment, target, index) || \
     (!ENFORCES(SYNC_NOTICE_NAMES_SEGMENT) && segments[SUCCESSOR(segment)].epoch == segments[segment].epoch && \
         HAS_ACKNOWLEDGED(SUCCESSOR(segment), target, index)))

/*
 * A follower in any zone, however stale, commits a flagged entry of which it knows two copies, and with it the
 * segment's earlier entries.
 */
inline commit_zone_locally(segment, index) {
    d_step {
        segments[segment].isFlagged[index] && SUM_TARGETS(HAS_SENT_NOTICE, segment, index) >= 2;
        REACH_GOAL(ZONE_LOCAL_COMMIT, index > highestCommitIndex);
        for (entryIndex : segments[segment].startIndex .. index) {
            publish_entry(entryIndex, segments[segment].payload[entryIndex])
        }
        skip
    }
}

inline commit_any_index_zone_locally(segment) {
    if
    :: commit_zone_locally(segment, 1)
#if MAX_INDEX >= 2
    :: commit_zone_locally(segment, 2)
#endif
#if MAX_INDEX >= 3
    :: commit_zone_locally(segment, 3)
#endif
    fi
}

/* Entries are buffered independently of each other, so one entry, at MAX_INDEX, represents the whole buffer. */
byte followerEpoch;
byte bufferedPayload;

/* From controller metadata, or from any message of that epoch. */
inline learn_epoch() {
    d_step {
        FOLLOWER_BUFFER && followerEpoch < controller.epoch;
        followerEpoch++;
        bufferedPayload = (ENFORCES(FOLLOWER_DROPS_ON_NEW_EPOCH) -> 0 : bufferedPayload)
    }
}

/*
 * The local target passes an append on. An unflagged entry may come from an abandoned takeover attempt, and the same
 * epoch may then commit another entry at its index.
 */
inline buffer_entry(segment) {
    d_step {
        FOLLOWER_BUFFER && segments[segment].epoch == followerEpoch && segments[segment].payload[MAX_INDEX] != 0 &&
            (segments[segment].isFlagged[MAX_INDEX] || !ENFORCES(FOLLOWER_BUFFERS_ONLY_FLAGGED));
        bufferedPayload = segments[segment].payload[MAX_INDEX]
    }
}

/* The owner of followerEpoch, whose number is followerEpoch - 1, has sent its commit index. */
inline apply_commit_notice() {
    d_step {
        bufferedPayload != 0 && owners[followerEpoch - 1].commitIndex == MAX_INDEX;
        publish_entry(MAX_INDEX, bufferedPayload);
        REACH_GOAL(COMMIT_NOTICE_APPLIED, followerEpoch > 1)
    }
}

proctype Follower() {
    do
    :: FOR_ANY_SEGMENT(commit_any_index_zone_locally)
    :: learn_epoch()
    :: FOR_ANY_SEGMENT(buffer_entry)
    :: apply_commit_notice()
    od
}
