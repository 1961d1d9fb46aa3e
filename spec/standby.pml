/*
 * One stream in two clusters: replication, switchover, promotion and failback.
 *
 * orderbus.pml shows that a cluster has one committed log, and that a takeover fences the earlier owners. So a cluster
 * here is that log, and the owner of an earlier role keeps working until FENCE. An item of a log is a record or an
 * origin. The protocol compares only lengths and origins, never records.
 */

#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif
#ifndef MAX_SWITCHOVERS
#define MAX_SWITCHOVERS 0
#endif
#ifndef MAX_PROMOTIONS
#define MAX_PROMOTIONS 0
#endif
/* Losses that an operator accepts, in either cluster. Each removes one record. */
#ifndef MAX_LOSSES
#define MAX_LOSSES 0
#endif

#include "checks.pml"

mtype = {
    MIRROR_COMPARES_ORIGINS, ORIGIN_HAS_IDENTITY, HANDOVER_FOLLOWS_FENCE, HANDOVER_NEEDS_ALL,
    HANDOVER_NEEDS_NEW_TERM, PROMOTION_ADDS_ORIGIN, PROMOTION_RAISES_TERM, STANDBY_REFUSES_QUERY, FAILBACK_EXPORTS,
    FAILBACK_CUTS_AT_BOTH, ONLY_MIRROR_COPIES_ORIGIN, RESUME_NEEDS_CANCELLATION,
    MIRROR_IS_PREFIX, GENERATION_HAS_ONE_HISTORY, SWITCHOVER_LOSES_NOTHING, ONE_WRITER, MEETING_FENCES,
    REJECTION_IS_TRUE, NO_SILENT_DISCARD,
    MIRROR_REPEATS_LOSS, SWITCHOVER_RETURNS, BOTH_WRITE, FAILBACK_KEEPS_PREFIX, CANCELLED_PRIMARY_RESUMES
}
hidden byte MIRROR_IS_PREFIX_HOLDS, GENERATION_HAS_ONE_HISTORY_HOLDS, SWITCHOVER_LOSES_NOTHING_HOLDS, ONE_WRITER_HOLDS;
hidden byte MEETING_FENCES_HOLDS, REJECTION_IS_TRUE_HOLDS, NO_SILENT_DISCARD_HOLDS;
hidden byte itemIndex, commonLength, writeSet, isPrefix, newItem, logIndex;

#define MAX_LENGTH (MAX_WRITES + MAX_PROMOTIONS + MAX_LOSSES)
/* Records are 1 to MAX_WRITES. */
#define FIRST_ORIGIN 16
#define IS_ORIGIN(item) ((item) >= FIRST_ORIGIN)

/* The roles in the metadata. HANDING_OVER neither writes nor copies, and offers its peer the next term. */
#define PRIMARY 0
#define STANDBY 1
#define HANDING_OVER 2
#define PROMOTING 3
/* An old primary that has met its successor. It neither writes nor copies until the failback. */
#define FENCED 4

typedef Cluster {
    byte role;
    /* The role in which its unfenced owner works. */
    byte ownerRole;
    /* Twice the term's number, plus the cluster that is to be the primary, which breaks ties. */
    byte term;
    byte length;
    /* Its copy of the peer's last offer of a handover, which can be stale. */
    byte offeredTerm;
    byte offeredLength;
    byte offeredGeneration
}
Cluster cluster[2];
byte logs[2 * MAX_LENGTH];
#define ITEM(owner, position) logs[(owner) * MAX_LENGTH + (position)]

byte writeCount, switchoverCount, completedCount, promotionCount, lossCount;
/* For the checks: each write's generation, and the writes that an operator has given up or exported. */
byte writeGeneration[MAX_WRITES + 1];
byte lostWrites, exportedWrites;
/* The last origin of each log, or 0. It is derived. */
byte generation[2];

#define OWN cluster[c]
#define PEER cluster[1 - c]
#define IS_SETTLED(c) (cluster[c].ownerRole == cluster[c].role)
#define CAN_WRITE(c) (cluster[c].ownerRole == PRIMARY)
#define IS_MIRROR(role) (role == STANDBY)
#define NEXT_TERM(term, primary) (2 * ((term) / 2 + 1) + (primary))
#define IS_SAME_ORIGIN(a, b) (IS_ORIGIN(a) && IS_ORIGIN(b) && ((a) == (b) || !ENFORCES(ORIGIN_HAS_IDENTITY)))

inline updateGeneration() {
    generation[c] = 0;
    for (itemIndex : 0 .. MAX_LENGTH - 1) {
        if
        :: IS_ORIGIN(ITEM(c, itemIndex)) -> generation[c] = ITEM(c, itemIndex)
        :: else
        fi
    }
}

inline appendNewItem() {
    ITEM(c, OWN.length) = newItem;
    OWN.length++;
    updateGeneration()
}

inline truncateLog() {
    do
    :: OWN.length > commonLength -> OWN.length--; ITEM(c, OWN.length) = 0
    :: else -> break
    od;
    updateGeneration()
}

/* Sets commonLength to where the origins of the two logs show that their histories part, or the shorter one ends. */
inline compareOrigins() {
    commonLength = 0;
    do
    :: commonLength < MIN(OWN.length, PEER.length) &&
            ((!IS_ORIGIN(ITEM(c, commonLength)) && !IS_ORIGIN(ITEM(1 - c, commonLength))) ||
                IS_SAME_ORIGIN(ITEM(c, commonLength), ITEM(1 - c, commonLength))) -> commonLength++
    :: else -> break
    od
}

/* Sets isPrefix from the records, which the protocol does not compare. */
inline compareRecords() {
    isPrefix = true;
    for (itemIndex : 0 .. MAX_LENGTH - 1) {
        isPrefix = isPrefix && (itemIndex >= MIN(cluster[0].length, cluster[1].length) || ITEM(0, itemIndex) == ITEM(1, itemIndex))
    }
}

inline collectWrites() {
    for (itemIndex : 0 .. MAX_LENGTH - 1) {
        if
        :: ITEM(logIndex, itemIndex) != 0 && !IS_ORIGIN(ITEM(logIndex, itemIndex)) ->
            writeSet = writeSet | 1 << ITEM(logIndex, itemIndex)
        :: else
        fi
    }
}

#define ALL_WRITES ((1 << (writeCount + 1)) - 2)

inline checkInvariants() {
    CHECK(ONE_WRITER, promotionCount > 0 || !(CAN_WRITE(0) && CAN_WRITE(1)));
    REACH_GOAL(BOTH_WRITE, CAN_WRITE(0) && CAN_WRITE(1));

    /* So a reader's position is valid wherever its generation is the current one. */
    compareRecords();
    CHECK(GENERATION_HAS_ONE_HISTORY, generation[0] != generation[1] || isPrefix);

    writeSet = lostWrites | exportedWrites;
    logIndex = 0; collectWrites();
    logIndex = 1; collectWrites();
    CHECK(NO_SILENT_DISCARD, writeSet == ALL_WRITES)
}

/* Every write has been acknowledged. One that is missing from an earlier generation gets DATA_LOST. */
inline checkQueries() {
    writeSet = lostWrites;
    logIndex = c; collectWrites();
    for (itemIndex : 1 .. MAX_WRITES) {
        CHECK(REJECTION_IS_TRUE, itemIndex > writeCount || (writeSet >> itemIndex & 1) || writeGeneration[itemIndex] != generation[c])
    }
}

inline copyItem() {
    compareOrigins();
    if
    :: commonLength == OWN.length || !ENFORCES(MIRROR_COMPARES_ORIGINS) ->
        newItem = ITEM(1 - c, OWN.length); appendNewItem();
        compareRecords();
        CHECK(MIRROR_IS_PREFIX, isPrefix);
        REACH_GOAL(MIRROR_REPEATS_LOSS, lossCount > 0 && generation[c] != 0)
    :: else
    fi
}

inline completeHandover() {
    OWN.role = PRIMARY;
    OWN.term = OWN.offeredTerm;
    completedCount++;
    writeSet = lostWrites;
    logIndex = c; collectWrites();
    CHECK(SWITCHOVER_LOSES_NOTHING, promotionCount > 0 || writeSet == ALL_WRITES);
    REACH_GOAL(SWITCHOVER_RETURNS, completedCount == 2 && OWN.length == MAX_WRITES)
}

inline failBack() {
    compareOrigins();
    if
    :: !ENFORCES(FAILBACK_CUTS_AT_BOTH) ->
        /* Keeps its own origins, as if only the peer's could end the common history. */
        do
        :: commonLength < MIN(OWN.length, PEER.length) && !IS_ORIGIN(ITEM(1 - c, commonLength)) -> commonLength++
        :: else -> break
        od
    :: else
    fi;
    for (itemIndex : 0 .. MAX_LENGTH - 1) {
        if
        :: ENFORCES(FAILBACK_EXPORTS) && itemIndex >= commonLength && ITEM(c, itemIndex) != 0 && !IS_ORIGIN(ITEM(c, itemIndex)) ->
            exportedWrites = exportedWrites | 1 << ITEM(c, itemIndex)
        :: else
        fi
    };
    REACH_GOAL(FAILBACK_KEEPS_PREFIX, commonLength > 0 && exportedWrites != 0);
    truncateLog();
    compareRecords();
    CHECK(MIRROR_IS_PREFIX, isPrefix);
    OWN.role = STANDBY;
    OWN.term = PEER.term
}

/* A step that needs the peer can wait for ever, which stands for the loss of the link or of a region. */
proctype runCluster(byte c) {
    do
    /* WRITE */
    :: d_step { CAN_WRITE(c) && writeCount < MAX_WRITES ->
        writeCount++;
        writeGeneration[writeCount] = generation[c];
        newItem = writeCount; appendNewItem();
        checkInvariants() }
    /* QUERY */
    :: d_step { CAN_WRITE(c) || !ENFORCES(STANDBY_REFUSES_QUERY) -> checkQueries(); checkInvariants() }
    /* COPY. An unfenced owner can still commit records, but only the controllers add an origin. */
    :: d_step { IS_MIRROR(OWN.ownerRole) && OWN.length < PEER.length &&
            (IS_MIRROR(OWN.role) || !IS_ORIGIN(ITEM(1 - c, OWN.length)) || !ENFORCES(ONLY_MIRROR_COPIES_ORIGIN)) ->
        copyItem();
        checkInvariants() }
    /* FENCE: the takeover after a change of role. */
    :: d_step { !IS_SETTLED(c) -> OWN.ownerRole = OWN.role; checkInvariants() }
    /* ACCEPT_LOSS */
    :: d_step { lossCount < MAX_LOSSES && IS_SETTLED(c) && OWN.length > 0 && !IS_ORIGIN(ITEM(c, OWN.length - 1)) ->
        lossCount++;
        lostWrites = lostWrites | 1 << ITEM(c, OWN.length - 1);
        commonLength = OWN.length - 1;
        truncateLog();
        newItem = FIRST_ORIGIN + promotionCount + lossCount; appendNewItem();
        checkInvariants() }
    /* START_SWITCHOVER. The standby's request can arrive at any later time. */
    :: d_step { OWN.role == PRIMARY && switchoverCount < MAX_SWITCHOVERS ->
        switchoverCount++;
        OWN.role = HANDING_OVER;
        OWN.term = NEXT_TERM(OWN.term, 1 - c) }
    /* READ_OFFER */
    :: d_step { PEER.role == HANDING_OVER && (IS_SETTLED(1 - c) || !ENFORCES(HANDOVER_FOLLOWS_FENCE)) ->
        OWN.offeredTerm = PEER.term;
        OWN.offeredLength = PEER.length;
        OWN.offeredGeneration = generation[1 - c] }
    /* COMPLETE_SWITCHOVER */
    :: d_step { IS_MIRROR(OWN.role) && OWN.offeredTerm != 0 &&
            (OWN.offeredTerm > OWN.term || !ENFORCES(HANDOVER_NEEDS_NEW_TERM)) &&
            generation[c] == OWN.offeredGeneration &&
            (OWN.length == OWN.offeredLength || !ENFORCES(HANDOVER_NEEDS_ALL)) ->
        completeHandover() }
    /* CANCEL_SWITCHOVER. The standby gives the term after the offered one back to its peer. */
    :: d_step { OWN.role == STANDBY && OWN.offeredTerm > OWN.term ->
        OWN.term = NEXT_TERM(OWN.offeredTerm, 1 - c) }
    /* RESUME */
    :: d_step { OWN.role == HANDING_OVER &&
            ((PEER.role == STANDBY && PEER.term == NEXT_TERM(OWN.term, c)) || !ENFORCES(RESUME_NEEDS_CANCELLATION)) ->
        OWN.role = PRIMARY;
        OWN.term = NEXT_TERM(OWN.term, c);
        REACH_GOAL(CANCELLED_PRIMARY_RESUMES, true) }
    /* FOLLOW: the peer has accepted the offer. */
    :: d_step { OWN.role == HANDING_OVER && PEER.role == PRIMARY && PEER.term == OWN.term -> OWN.role = STANDBY }
    /* ADOPT_TERM */
    :: d_step { (OWN.role == STANDBY || OWN.role == FENCED) && PEER.role != HANDING_OVER && PEER.term / 2 > OWN.term / 2 ->
        OWN.term = PEER.term }
    /* PROMOTE, which also ends a switchover whose peer is lost. It passes the term of an offer that it has not seen. */
    :: d_step { OWN.role != PRIMARY && OWN.role != PROMOTING && promotionCount < MAX_PROMOTIONS ->
        promotionCount++;
        OWN.role = PROMOTING;
        OWN.term = (ENFORCES(PROMOTION_RAISES_TERM) -> NEXT_TERM(OWN.term + 2, c) : OWN.term) }
    /* ADD_ORIGIN. Each origin has an id of its own. */
    :: d_step { OWN.role == PROMOTING && IS_SETTLED(c) ->
        if
        :: ENFORCES(PROMOTION_ADDS_ORIGIN) -> newItem = 2 * FIRST_ORIGIN + 2 * OWN.term + c; appendNewItem()
        :: else
        fi;
        OWN.role = PRIMARY;
        checkInvariants() }
    /* MEET */
    :: d_step { OWN.role == PRIMARY && PEER.role == PRIMARY -> CHECK(MEETING_FENCES, OWN.term != PEER.term) }
    /* YIELD */
    :: d_step { (OWN.role == PRIMARY || OWN.role == HANDING_OVER) && (PEER.role == PRIMARY || PEER.role == PROMOTING) &&
            OWN.term < PEER.term ->
        OWN.role = FENCED;
        OWN.term = PEER.term }
    /* FAIL_BACK. It also repairs a standby that has diverged. */
    :: d_step { (OWN.role == FENCED || IS_MIRROR(OWN.role)) && IS_SETTLED(c) && PEER.role == PRIMARY && OWN.term <= PEER.term ->
        failBack();
        checkInvariants() }
    od
}

init {
    atomic {
        cluster[1].role = STANDBY;
        cluster[1].ownerRole = STANDBY;
        run runCluster(0);
        run runCluster(1)
    }
}
