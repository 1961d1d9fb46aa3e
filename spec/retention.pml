/*
 * What two clusters retain of one stream across changes of their roles: StreamComparison and FailbackPlan.
 *
 * standby.pml shows that the terms give one primary, and that the origins give the end of the common history. So a change
 * of roles is one step here, and a log is the offsets from its start to its end. The retention can change at any time, so a
 * primary may expire any record, or keep it for ever.
 */

#ifndef MAX_WRITES
#define MAX_WRITES 3
#endif

#include "checks.pml"

mtype = {
    HANDOVER_WAITS_FOR_EXPIRY, FAILBACK_COMPARES_STARTS, FAILBACK_EXPORTS_RETAINED, FAILBACK_EXPORTS_DELETED,
    STANDBY_HAS_RETAINED, FAILBACK_DISCARDS_NOTHING,
    FAILBACK_AFTER_EXPIRED_CUT
}
hidden byte STANDBY_HAS_RETAINED_HOLDS, FAILBACK_DISCARDS_NOTHING_HOLDS, exportStart;

byte startOffset[2], endOffset[2];
byte primary, writeCount;
/* From a promotion to its failback, both clusters are primaries, with different records from cutOffset on. */
bool isSplit, isDeleted;
byte cutOffset;

#define STANDBY (1 - primary)
#define ACTS_AS_PRIMARY(c) (!isDeleted && (c == primary || isSplit))

inline checkInvariants() {
    CHECK(STANDBY_HAS_RETAINED, isSplit || isDeleted || startOffset[STANDBY] <= startOffset[primary])
}

inline failBack() {
    exportStart = MAX(cutOffset, startOffset[STANDBY]);
    if
    :: isDeleted -> exportStart = (ENFORCES(FAILBACK_EXPORTS_DELETED) -> startOffset[STANDBY] : endOffset[STANDBY])
    :: !isDeleted && ENFORCES(FAILBACK_EXPORTS_RETAINED) && startOffset[STANDBY] < startOffset[primary] ->
        exportStart = startOffset[STANDBY]
    :: else
    fi;
    /* The primary has each record before the export. */
    CHECK(FAILBACK_DISCARDS_NOTHING, exportStart == startOffset[STANDBY] ||
        (!isDeleted && startOffset[primary] <= startOffset[STANDBY] && exportStart <= cutOffset));
    REACH_GOAL(FAILBACK_AFTER_EXPIRED_CUT, !isDeleted && startOffset[STANDBY] > cutOffset);
    if
    :: startOffset[STANDBY] > cutOffset -> startOffset[STANDBY] = startOffset[primary]; endOffset[STANDBY] = startOffset[primary]
    :: else -> endOffset[STANDBY] = cutOffset
    fi;
    isSplit = false;
    cutOffset = 0
}

proctype runCluster(byte c) {
    do
    /* WRITE */
    :: d_step { ACTS_AS_PRIMARY(c) && writeCount < MAX_WRITES -> writeCount++; endOffset[c]++ }
    /* EXPIRE */
    :: d_step { ACTS_AS_PRIMARY(c) && startOffset[c] < endOffset[c] -> startOffset[c]++ }
    /* DELETE */
    :: d_step { isSplit && c == primary -> isDeleted = true }
    /* COPY */
    :: d_step { !isSplit && c == STANDBY && endOffset[c] < endOffset[primary] && endOffset[c] >= startOffset[primary] -> endOffset[c]++ }
    /* FOLLOW_EXPIRY, or restart at the primary's start */
    :: d_step { !isSplit && c == STANDBY && startOffset[c] < startOffset[primary] ->
        startOffset[c] = startOffset[primary];
        endOffset[c] = MAX(endOffset[c], startOffset[c]) }
    /* SWITCH_OVER */
    :: d_step { !isSplit && !isDeleted && c == STANDBY && endOffset[c] == endOffset[primary] &&
            (startOffset[c] == startOffset[primary] || !ENFORCES(HANDOVER_WAITS_FOR_EXPIRY)) ->
        primary = c;
        checkInvariants() }
    /* PROMOTE */
    :: d_step { !isSplit && c == STANDBY -> isSplit = true; cutOffset = endOffset[c]; primary = c }
    /* FAIL_BACK */
    :: d_step { isSplit && c == STANDBY && (isDeleted || startOffset[c] <= startOffset[primary] || !ENFORCES(FAILBACK_COMPARES_STARTS)) ->
        failBack();
        checkInvariants() }
    od
}

init {
    atomic {
        run runCluster(0);
        run runCluster(1)
    }
}
