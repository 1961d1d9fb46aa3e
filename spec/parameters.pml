/* Bounds and optional steps. Override each with -DNAME=VALUE. Rule switches are tested where each rule applies. */

#ifndef MAX_OWNERS
#define MAX_OWNERS 2 /* Epoch grants, including the initial one. */
#endif
#ifndef MAX_ROLLS
#define MAX_ROLLS 0 /* Rolls started by all owners. */
#endif
#ifndef MAX_TAKEOVER_RESTARTS
#define MAX_TAKEOVER_RESTARTS 0 /* Returns to the fence step, each with a fresh segment. */
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 1 /* Highest entry index. The first entry has index 1. */
#endif
#ifndef MAX_TARGET_RESTARTS
#define MAX_TARGET_RESTARTS 0 /* Target restarts, including those with a disk fault. */
#endif
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 1 /* Restarts with an old or empty disk. Above 1, only with an empty disk. */
#endif
#ifndef TARGET_COUNT
#define TARGET_COUNT 3 /* With 4, a new ensemble can replace a member. */
#endif

/* The initial segment, and one for each takeover attempt and roll. */
#define MAX_SEGMENTS (MAX_OWNERS + MAX_ROLLS + MAX_TAKEOVER_RESTARTS)

#ifndef ENSEMBLE_CHANGES
#define ENSEMBLE_CHANGES 0 /* 1: a new ensemble may exclude one target. With 4 targets it must. */
#endif
#ifndef PARTIAL_SEGMENTS
#define PARTIAL_SEGMENTS 0 /* 1: a takeover may open a segment before two members have its whole tail. */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0 /* 1: targets fence epochs and delete segments on the basis of controller snapshots. */
#endif
#ifndef FOLLOWER_BUFFER
#define FOLLOWER_BUFFER 0 /* 1: a follower buffers an uncommitted entry and applies commit notices to it. */
#endif

#include "checks.pml"

mtype = {
    APPEND_CHECKS_BOOT_ID, SYNC_ACK_NAMES_SEGMENT, FENCE_NAMES_SEGMENT, SYNC_NOTICE_NAMES_SEGMENT,
    ONE_TAKEOVER_PER_EPOCH, RESTARTED_IS_NOT_AUTHORITATIVE, AT_MOST_ONE_NEW_DISK, TAKEOVER_SYNCS_TAIL,
    TAKEOVER_SYNCS_HEADER, TAKEOVER_COMMITS_TAIL, JOINT_NEEDS_OLD_QUORUM, JOINT_NEEDS_NEW_QUORUM,
    ROLL_SYNCS_COMMITTED, ROLL_SYNCS_FLAGGED, NO_ABANDON_AFTER_PROPOSAL, NO_ROLL_AFTER_PROPOSAL,
    DELETE_NEEDS_SUPERSESSION, DELETE_USES_ONE_SNAPSHOT, SEGMENT_IDS_INCREASE, NO_FLAG_DURING_ROLL, COPY_CLEARS_FLAG,
    FOLLOWER_DROPS_ON_NEW_EPOCH, FOLLOWER_BUFFERS_ONLY_FLAGGED, TRUNCATION_NEEDS_ALL_BUT_ONE,
    TAKEOVER_COMMIT_NEEDS_TWO, PARTIAL_KEEPS_TWO_COPIES, PARTIAL_KEEPS_TAIL, PARTIAL_IS_NOT_AUTHORITATIVE,
    TRUNCATION_IGNORES_RESTARTED, FORWARDED_CHECKS_BOOT_ID, FORWARDED_CHECKS_FENCE
};

mtype = { AGREEMENT, CHAIN_RETAINS_COMMITTED, COMMITTED_HAS_TWO_COPIES, HEADER_HAS_TWO_COPIES };

mtype = {
    TAKEOVER_RECOVERS_TAIL, TAKEOVER_DROPS_TAIL, TAKEOVER_AFTER_DISK_FAULT, TAKEOVER_RAISES_START,
    RESTARTED_TAKEOVER_COMMITS, TAKEOVER_AFTER_ROLL, ROLL_COMPLETES, COMMIT_WHILE_COPYING, COMMIT_WHILE_PROPOSED,
    TWO_MEMBER_COMMIT, ZONE_LOCAL_COMMIT, COMMIT_NOTICE_APPLIED, SEGMENT_DELETED, TRUNCATION_AFTER_LOCAL_COMMIT,
    TRUNCATION_WITH_OLD_DISK
};

#if MAX_INDEX < 1 || MAX_INDEX > 3
#error MAX_INDEX must be 1, 2 or 3
#endif

#if MAX_SEGMENTS == 2
#define FOR_ANY_SEGMENT(step) if :: step(0) :: step(1) fi
#elif MAX_SEGMENTS == 3
#define FOR_ANY_SEGMENT(step) if :: step(0) :: step(1) :: step(2) fi
#elif MAX_SEGMENTS == 4
#define FOR_ANY_SEGMENT(step) if :: step(0) :: step(1) :: step(2) :: step(3) fi
#else
#error MAX_OWNERS + MAX_ROLLS + MAX_TAKEOVER_RESTARTS must be 2, 3 or 4
#endif

#if TARGET_COUNT == 3
#define FOR_ANY_TARGET(step) if :: step(0) :: step(1) :: step(2) fi
#elif TARGET_COUNT == 4 && ENSEMBLE_CHANGES
#define FOR_ANY_TARGET(step) if :: step(0) :: step(1) :: step(2) :: step(3) fi
#else
#error TARGET_COUNT must be 3, or 4 with ENSEMBLE_CHANGES=1
#endif
