/*
 * The survey with which a mirror ends its generation: ChainSurvey and LossAssessment, for a chain whose end is known.
 *
 * Every entry is committed, so two members of its segment have it. The third can lag, or hold an uncommitted entry
 * beyond the end of the segment. The assessment copies the entries in order, and its origin ends at the first one for
 * which a complete survey shows no holder.
 */

/* Targets that stop for good, or replicas that lose an entry. */
#ifndef MAX_FAILURES
#define MAX_FAILURES 1
#endif

#include "checks.pml"

mtype = {
    SURVEY_NEEDS_LAST_ENTRY, SURVEY_RESUMES_AFTER_MISS, SURVEY_STOPS_AT_SEGMENT_END, SURVEY_SKIPS_OTHER_MEMBERS,
    END_IS_COMMITTED_END, COPIES_ONLY_COMMITTED, FAILED_TARGET_BLOCKS_NOTHING,
    ENDS_WITHOUT_FAILED_TARGET
}
hidden byte END_IS_COMMITTED_END_HOLDS, COPIES_ONLY_COMMITTED_HOLDS, FAILED_TARGET_BLOCKS_NOTHING_HOLDS;

/* Two segments of two entries each, on the same three targets. A replica is 3 * segment + target. */
#define END_INDEX 4
#define NO_REPLY 255
#define SEGMENT_END(replica) (2 * ((replica) / 3 + 1))
#define FIRST_REPLICA(index) ((index) > 2 -> 3 : 0)

byte lastIndex[6];
byte reply[6] = NO_REPLY;
/* The entry that a replica cannot return, or 0, and whether the owner has found that out. */
byte corruptIndex[6];
bool hasMissed[6];
bool isDown[3];
byte failureCount;
byte nextIndex = 1;
bool isFinished;

#define IS_COMPLETE(replica) (reply[replica] != NO_REPLY && \
    (reply[replica] >= SEGMENT_END(replica) || !ENFORCES(SURVEY_NEEDS_LAST_ENTRY)) && \
    (!hasMissed[replica] || !ENFORCES(SURVEY_RESUMES_AFTER_MISS)))
#define IS_SEGMENT_SURVEYED(first) \
    ((reply[first] != NO_REPLY && reply[first + 1] != NO_REPLY && reply[first + 2] != NO_REPLY) || \
        (ENFORCES(SURVEY_SKIPS_OTHER_MEMBERS) && (IS_COMPLETE(first) || IS_COMPLETE(first + 1) || IS_COMPLETE(first + 2))))
#define IS_SURVEYED (IS_SEGMENT_SURVEYED(0) && IS_SEGMENT_SURVEYED(3))
#define IS_HOLDER(replica) ((replica) / 3 == FIRST_REPLICA(nextIndex) / 3 && reply[replica] != NO_REPLY && \
    reply[replica] >= nextIndex && !(hasMissed[replica] && corruptIndex[replica] == nextIndex))
#define HAS_HOLDER (IS_HOLDER(0) || IS_HOLDER(1) || IS_HOLDER(2) || IS_HOLDER(3) || IS_HOLDER(4) || IS_HOLDER(5))

proctype runReplica(byte replica) {
    do
    /* REPLY */
    :: d_step { !isFinished && !isDown[replica % 3] && reply[replica] == NO_REPLY ->
        reply[replica] = (ENFORCES(SURVEY_STOPS_AT_SEGMENT_END) -> MIN(lastIndex[replica], SEGMENT_END(replica)) : lastIndex[replica]) }
    /* READ. A failed one makes the survey ask that replica again. */
    :: d_step { !isFinished && IS_SURVEYED && IS_HOLDER(replica) ->
        if
        :: isDown[replica % 3] -> reply[replica] = NO_REPLY
        :: !isDown[replica % 3] && corruptIndex[replica] == nextIndex -> hasMissed[replica] = true
        :: else ->
            CHECK(COPIES_ONLY_COMMITTED, nextIndex <= SEGMENT_END(replica));
            nextIndex++
        fi }
    /* STOP_TARGET */
    :: d_step { failureCount < MAX_FAILURES && replica < 3 -> failureCount++; isDown[replica] = true }
    /* CORRUPT_ENTRY */
    :: d_step { failureCount < MAX_FAILURES -> failureCount++; corruptIndex[replica] = SEGMENT_END(replica) - 1 }
    :: d_step { failureCount < MAX_FAILURES -> failureCount++; corruptIndex[replica] = SEGMENT_END(replica) }
    od
}

inline fillSegment(first) {
    lastIndex[first] = SEGMENT_END(first);
    lastIndex[first + 1] = SEGMENT_END(first);
    if
    :: lastIndex[first + 2] = SEGMENT_END(first) - 2
    :: lastIndex[first + 2] = SEGMENT_END(first) - 1
    :: lastIndex[first + 2] = SEGMENT_END(first)
    :: lastIndex[first + 2] = SEGMENT_END(first) + 1
    fi
}

init {
    atomic {
        fillSegment(0);
        fillSegment(3);
        run runReplica(0); run runReplica(1); run runReplica(2);
        run runReplica(3); run runReplica(4); run runReplica(5)
    }
    if
    /* ADD_ORIGIN */
    :: d_step { IS_SURVEYED && !HAS_HOLDER ->
        isFinished = true;
        CHECK(END_IS_COMMITTED_END, nextIndex == END_INDEX + 1);
        REACH_GOAL(ENDS_WITHOUT_FAILED_TARGET, isDown[0] && reply[3] == NO_REPLY) }
    /* No other step is possible. */
    :: timeout -> CHECK(FAILED_TARGET_BLOCKS_NOTHING, false)
    fi
}
