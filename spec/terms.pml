/*
 * The terms of two clusters, without their logs: older metadata, a primary without a controller quorum, and promotions
 * that know nothing of each other. standby.pml has the logs.
 */

#ifndef MAX_SWITCHOVERS
#define MAX_SWITCHOVERS 0
#endif
#ifndef MAX_PROMOTIONS
#define MAX_PROMOTIONS 0
#endif
/* Starts of a cluster's controllers on a backup, with accept-older-metadata. */
#ifndef MAX_ROLLBACKS
#define MAX_ROLLBACKS 0
#endif
/* 1 if the targets can lack the last terms, as they do before feature level 6. */
#ifndef TARGETS_MISS_TERMS
#define TARGETS_MISS_TERMS 0
#endif

#include "checks.pml"

mtype = {
    TARGETS_RECORD_TERM, PEER_KEEPS_REPORTING, PRIMARY_ADOPTS_NUMBER, PROMOTION_HEARS_BROKERS, BROKER_YIELDS_ALONE,
    PROMOTION_TAKES_TIME, RANGES_HAVE_PARITY,
    ONE_WRITER_WITH_LINK, MEETING_LEAVES_ONE_WRITER, WRITER_HAS_LATEST_TERM, LATER_PROMOTION_WINS, PROMOTIONS_DIFFER,
    ROLLBACK_KEEPS_STANDBY, YIELDS_WITHOUT_QUORUM
}
hidden byte ONE_WRITER_WITH_LINK_HOLDS, MEETING_LEAVES_ONE_WRITER_HOLDS, WRITER_HAS_LATEST_TERM_HOLDS;
hidden byte LATER_PROMOTION_WINS_HOLDS, PROMOTIONS_DIFFER_HOLDS;
hidden byte side, clock;

#define PRIMARY 0
#define STANDBY 1
#define HANDING_OVER 2
#define FENCED 3

/* Between two promotions, the clock advances by more than all other changes add to a term's number. */
#define CLOCK_STEP 16

typedef Cluster {
    byte role;
    byte number;
    /* The range of the stream ids and generations of the last promotion that it knows. */
    byte range;
    /* What a backup of its controllers has, and what its targets have recorded. */
    byte backupRole, backupNumber, recordedRole, recordedNumber;
    bool lacksQuorum;
    /* Its brokers have learned of a later primary, which its controllers cannot commit. */
    bool isSuperseded;
    /* It has seen its peer yield to its term. */
    bool hasSeenYield
}
Cluster cluster[2];
byte switchoverCount, promotionCount, rollbackCount, lastPromoted, usedRanges;
bool isCut, wasCut, hasMissedTerm;

#define OWN cluster[c]
#define PEER cluster[1 - c]
#define CAN_WRITE(c) (cluster[c].role == PRIMARY && !cluster[c].isSuperseded)
#define CAN_COMMIT(c) (!cluster[c].lacksQuorum)
/* A cluster in term 0 may not know its peer, and has nothing to report. */
#define REPORTS(c) (cluster[c].number > 0 && \
    (ENFORCES(PEER_KEEPS_REPORTING) || cluster[c].role != PRIMARY || !cluster[c].hasSeenYield))
#define POLLS(c) (cluster[c].role != PRIMARY && CAN_COMMIT(1 - c))

inline setTerm(changed, newRole, newNumber) {
    cluster[changed].role = newRole;
    cluster[changed].number = newNumber;
    cluster[changed].isSuperseded = false;
    cluster[changed].hasSeenYield = false;
    if
    :: ENFORCES(TARGETS_RECORD_TERM) && !TARGETS_MISS_TERMS ->
        cluster[changed].recordedRole = cluster[changed].role; cluster[changed].recordedNumber = cluster[changed].number
    :: else
    fi
}

inline followPeer(follower, nextRole) {
    setTerm(follower, nextRole, cluster[1 - follower].number);
    cluster[follower].range = MAX(cluster[follower].range, cluster[1 - follower].range)
}

/* ClusterTerm.findTransition, in the cluster c. */
inline learnTerm(c) {
    if
    :: cluster[c].role == PRIMARY && cluster[1 - c].role == PRIMARY &&
            (cluster[1 - c].number > cluster[c].number || (cluster[1 - c].number == cluster[c].number && c == 0)) ->
        if
        :: CAN_COMMIT(c) -> followPeer(c, FENCED)
        :: else -> cluster[c].isSuperseded = ENFORCES(BROKER_YIELDS_ALONE)
        fi
    :: CAN_COMMIT(c) && cluster[c].role == HANDING_OVER && cluster[1 - c].role == PRIMARY && cluster[1 - c].number >= cluster[c].number ->
        followPeer(c, (cluster[1 - c].number == cluster[c].number -> STANDBY : FENCED))
    :: CAN_COMMIT(c) && (cluster[c].role == HANDING_OVER || (cluster[c].role == PRIMARY && ENFORCES(PRIMARY_ADOPTS_NUMBER))) &&
            (cluster[1 - c].role == STANDBY || cluster[1 - c].role == FENCED) && cluster[1 - c].number > cluster[c].number ->
        followPeer(c, PRIMARY)
    :: CAN_COMMIT(c) && (cluster[c].role == STANDBY || cluster[c].role == FENCED) && cluster[1 - c].role != HANDING_OVER &&
            cluster[1 - c].number > cluster[c].number ->
        followPeer(c, cluster[c].role)
    :: else
    fi
}

inline checkInvariants() {
    CHECK(ONE_WRITER_WITH_LINK, wasCut || hasMissedTerm || !(CAN_WRITE(0) && CAN_WRITE(1)))
}

/* Each cluster gets what the other one reports, or what it reads there. */
inline meet() {
    for (side : 0 .. 1) {
        if
        :: REPORTS(1 - side) || POLLS(side) -> learnTerm(side)
        :: else
        fi
    };
    for (side : 0 .. 1) {
        cluster[side].hasSeenYield = cluster[side].hasSeenYield ||
            (cluster[1 - side].role != PRIMARY && cluster[1 - side].number >= cluster[side].number);
        /* A client that lists both clusters uses only the primary of the latest term. */
        CHECK(WRITER_HAS_LATEST_TERM, !CAN_WRITE(side) || !CAN_COMMIT(side) || cluster[1 - side].role == HANDING_OVER ||
            cluster[1 - side].role == PRIMARY || cluster[side].number >= cluster[1 - side].number);
        CHECK(LATER_PROMOTION_WINS, promotionCount == 0 || rollbackCount > 0 || side != lastPromoted || cluster[side].role != FENCED);
        REACH_GOAL(YIELDS_WITHOUT_QUORUM, cluster[side].isSuperseded)
    };
    CHECK(MEETING_LEAVES_ONE_WRITER, !(CAN_WRITE(0) && CAN_WRITE(1)))
}

proctype runCluster(byte c) {
    do
    /* CUT and HEAL. A stopped cluster is like one that is cut off. */
    :: d_step { c == 0 -> isCut = !isCut; wasCut = true }
    /* LOSE_QUORUM and REGAIN_QUORUM */
    :: d_step { true -> OWN.lacksQuorum = !OWN.lacksQuorum }
    /* MEET */
    :: d_step { c == 0 && !isCut -> meet(); checkInvariants() }
    /* START_SWITCHOVER */
    :: d_step { !isCut && CAN_COMMIT(c) && OWN.role == PRIMARY && PEER.role == STANDBY && PEER.number == OWN.number &&
            switchoverCount < MAX_SWITCHOVERS ->
        switchoverCount++;
        setTerm(c, HANDING_OVER, OWN.number + 1) }
    /* COMPLETE_SWITCHOVER */
    :: d_step { !isCut && CAN_COMMIT(c) && OWN.role == STANDBY && PEER.role == HANDING_OVER && PEER.number == OWN.number + 1 ->
        followPeer(c, PRIMARY);
        checkInvariants() }
    /* CANCEL_SWITCHOVER */
    :: d_step { CAN_COMMIT(c) && OWN.role == STANDBY && PEER.role == HANDING_OVER && PEER.number == OWN.number + 1 ->
        setTerm(c, STANDBY, OWN.number + 2) }
    /* PROMOTE. A broker refuses it while the peer answers, unless that has yielded. */
    :: d_step { CAN_COMMIT(c) && OWN.role != PRIMARY && promotionCount < MAX_PROMOTIONS &&
            (isCut || (PEER.lacksQuorum && !ENFORCES(PROMOTION_HEARS_BROKERS)) ||
                (OWN.role != HANDING_OVER && (PEER.role == STANDBY || PEER.role == FENCED))) ->
        promotionCount++;
        lastPromoted = c;
        clock = (ENFORCES(PROMOTION_TAKES_TIME) -> promotionCount * CLOCK_STEP : 0);
        clock = MAX(OWN.number + 2, clock);
        setTerm(c, PRIMARY, clock);
        OWN.range = OWN.range + 1 + (ENFORCES(RANGES_HAVE_PARITY) -> (OWN.range + 1 + c) % 2 : 0);
        CHECK(PROMOTIONS_DIFFER, (usedRanges >> OWN.range & 1) == 0);
        usedRanges = usedRanges | 1 << OWN.range;
        checkInvariants() }
    /* FAIL_BACK */
    :: d_step { !isCut && CAN_COMMIT(c) && OWN.role == FENCED && PEER.role == PRIMARY && PEER.number == OWN.number ->
        setTerm(c, STANDBY, OWN.number) }
    /* BACK_UP */
    :: d_step { rollbackCount < MAX_ROLLBACKS -> OWN.backupRole = OWN.role; OWN.backupNumber = OWN.number }
    /* ROLL_BACK. All its brokers restart. */
    :: d_step { rollbackCount < MAX_ROLLBACKS ->
        rollbackCount++;
        hasMissedTerm = TARGETS_MISS_TERMS;
        if
        :: OWN.recordedNumber >= OWN.backupNumber && OWN.recordedNumber > 0 -> setTerm(c, OWN.recordedRole, OWN.recordedNumber)
        :: else -> setTerm(c, OWN.backupRole, OWN.backupNumber)
        fi;
        REACH_GOAL(ROLLBACK_KEEPS_STANDBY, OWN.backupRole == PRIMARY && OWN.role == STANDBY);
        checkInvariants() }
    od
}

init {
    atomic {
        cluster[1].role = STANDBY;
        cluster[1].backupRole = STANDBY;
        run runCluster(0);
        run runCluster(1)
    }
}
