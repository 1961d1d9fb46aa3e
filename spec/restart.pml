/*
 * Raft among three controllers that restart, with the vote gate, clean stops and one disk that is rolled back.
 *
 * A leader appends one entry, so a log is a set of terms: bit T is the entry of term T. A message can arrive at any
 * later time, repeatedly, and at any later run. Witness W of controller C is its peer W, or its zone's node if W == C.
 */

/* 2 or 3. The first leader has term 1, without an election. */
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 1
#endif
/* Restarts of controllers and of their zones' nodes. */
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
/* The controllers 0 to STOPPING_COUNT - 1 can stop cleanly. */
#ifndef STOPPING_COUNT
#define STOPPING_COUNT 1
#endif
/* The controllers 0 to CRASHING_COUNT - 1 can restart without a clean stop. */
#ifndef CRASHING_COUNT
#define CRASHING_COUNT 3
#endif
/* The controller whose disk can be rolled back, at each of its restarts. */
#ifndef FAULTY_CONTROLLER
#define FAULTY_CONTROLLER 0
#endif

#include "checks.pml"

mtype = {
    GATE_NEEDS_BOTH_PEERS, GATE_ADOPTS_TERM, GATE_COMPARES_LOGS, GATE_NEEDS_COUNTS,
    PROOF_NEEDS_TWO_WITNESSES, COUNT_STARTS_AT_RANDOM, STOP_NEEDS_ELECTABLE_LOG, STOP_ENDS_RAFT,
    ONE_LEADER_PER_TERM, LEADER_HAS_COMMITTED,
    COMMIT_WITHOUT_ONE_PEER
}
hidden byte ONE_LEADER_PER_TERM_HOLDS, LEADER_HAS_COMMITTED_HOLDS;
hidden byte loopIndex, laterTerm;

#define NONE 255

typedef Disk {
    byte term = 1;
    bool hasVoted = true;
    byte log;
    /* The record of a clean stop: the count that each witness gave to that run. */
    byte stopCount[3] = NONE
}

typedef Run {
    bool isOpen = true;
    bool isCandidate;
    bool isLeader;
    /* From the peers' statuses: the highest term, and the highest last term of a log. */
    bool hasHeard[3];
    byte highestTerm;
    byte bound;
    /* The count that each witness has given to this run, or NONE. */
    byte count[3]
}

typedef Controller {
    Disk disk;
    Run current;
    /* In the memory of each witness. */
    byte counter[3]
}

typedef Term {
    /* Bit T is set if the candidate has requested votes with a log that ends in term T. */
    byte requests[3];
    bool isGranted[3];
    /* 0 until the term has a leader. */
    byte leaderLog;
    byte leader;
    bool isAcknowledged;
    bool isCommitted
}

Controller controllers[3];
Term terms[MAX_TERM + 1];
Disk oldDisk, unusedDisk;
byte restartCount, electionCount;

#define DISK controllers[self].disk
#define RUN controllers[self].current
#define BIT(term) (1 << (term))
#define LAST_TERM(log) ((log >= 2) + (log >= 4) + (log >= 8) + (log >= 16))
#define NEXT ((self + 1) % 3)
#define PREVIOUS ((self + 2) % 3)
#define STOPS_CLEANLY (self < STOPPING_COUNT)

#define HAS_STOP (DISK.stopCount[0] != NONE || DISK.stopCount[1] != NONE || DISK.stopCount[2] != NONE)
#define CONFIRMS(witness) (DISK.stopCount[witness] != NONE && RUN.count[witness] == DISK.stopCount[witness] + 1)
#define HAS_PROOF (CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) >= 1 + ENFORCES(PROOF_NEEDS_TWO_WITNESSES))
#define IS_ELECTABLE(lastTerm) (lastTerm >= RUN.bound || !ENFORCES(GATE_COMPARES_LOGS))

inline copy_disk(source, destination) {
    destination.term = source.term;
    destination.log = source.log;
    for (loopIndex : 0 .. 2) { destination.stopCount[loopIndex] = source.stopCount[loopIndex] }
    skip
}

/* Any later record replaces that of a clean stop. */
inline clear_stop() {
    for (loopIndex : 0 .. 2) { DISK.stopCount[loopIndex] = NONE }
    skip
}

#define ENTER_TERM(newTerm) \
    clear_stop(); \
    if \
    :: (newTerm > DISK.term) -> DISK.term = newTerm; DISK.hasVoted = false; RUN.isCandidate = false; RUN.isLeader = false \
    :: else \
    fi

inline start_run() {
    restartCount++;
    DISK.hasVoted = true;
    RUN.isOpen = false;
    RUN.isCandidate = false;
    RUN.isLeader = false;
    RUN.highestTerm = DISK.term;
    RUN.bound = 0;
    for (loopIndex : 0 .. 2) {
        RUN.hasHeard[loopIndex] = false;
        RUN.count[loopIndex] = (STOPS_CLEANLY -> NONE : 0)
    }
    skip
}

inline open_gate() {
    ENTER_TERM((ENFORCES(GATE_ADOPTS_TERM) -> RUN.highestTerm : 0));
    DISK.hasVoted = true;
    RUN.highestTerm = 0;
    RUN.hasHeard[NEXT] = false;
    RUN.hasHeard[PREVIOUS] = false;
    RUN.isOpen = true;
    /* Merges states that differ only in values that no later step reads. */
    for (loopIndex : 0 .. (restartCount == MAX_RESTARTS -> 2 : -1)) {
        RUN.count[loopIndex] = 0;
        controllers[self].counter[loopIndex] = 0
    }
    skip
}

inline check_leaders() {
    for (loopIndex : 1 .. MAX_TERM) {
        for (laterTerm : loopIndex .. MAX_TERM) {
            CHECK(LEADER_HAS_COMMITTED, !terms[loopIndex].isCommitted || terms[laterTerm].leaderLog == 0 ||
                terms[laterTerm].leaderLog % BIT(loopIndex + 1) == terms[loopIndex].leaderLog)
        }
    }
    skip
}

inline become_leader() {
    CHECK(ONE_LEADER_PER_TERM, terms[DISK.term].leaderLog == 0);
    clear_stop();
    RUN.isCandidate = false;
    RUN.isLeader = true;
    DISK.log = DISK.log | BIT(DISK.term);
    terms[DISK.term].leader = self;
    terms[DISK.term].leaderLog = DISK.log;
    check_leaders()
}

#define IS_UNCOUNTED(witness) (RUN.count[witness] != controllers[self].counter[witness])
#define COUNT_RUN(witness) controllers[self].counter[witness]++; RUN.count[witness] = controllers[self].counter[witness]

/* A closed gate gets a peer's status and count in one step. */
#define RECEIVE_STATUS(peer) d_step { \
    !RUN.isOpen && !RUN.hasHeard[peer]; \
    RUN.hasHeard[peer] = true; \
    RUN.highestTerm = MAX(RUN.highestTerm, controllers[peer].disk.term); \
    RUN.bound = MAX(RUN.bound, LAST_TERM(controllers[peer].disk.log)); \
    if \
    :: (IS_UNCOUNTED(peer) && ENFORCES(GATE_NEEDS_COUNTS)) -> COUNT_RUN(peer) \
    :: else \
    fi }

#define RECEIVE_COUNT(witness) d_step { \
    IS_UNCOUNTED(witness) && \
        ((RUN.isOpen) -> restartCount < MAX_RESTARTS : witness == self || !ENFORCES(GATE_NEEDS_COUNTS)); \
    COUNT_RUN(witness) }

#define GRANT_VOTE(candidate, voteTerm) d_step { \
    RUN.isOpen && terms[voteTerm].requests[candidate] >= BIT(LAST_TERM(DISK.log)) && \
        IS_ELECTABLE(LAST_TERM(terms[voteTerm].requests[candidate])) && \
        (voteTerm > DISK.term || voteTerm == DISK.term && !DISK.hasVoted); \
    ENTER_TERM(voteTerm); \
    DISK.hasVoted = true; \
    terms[voteTerm].isGranted[candidate] = true }

#define ACCEPT_ENTRIES(leaderTerm) d_step { \
    RUN.isOpen && terms[leaderTerm].leaderLog != 0 && leaderTerm >= DISK.term && \
        terms[leaderTerm].leader != self; \
    ENTER_TERM(leaderTerm); \
    RUN.isCandidate = false; \
    DISK.log = terms[leaderTerm].leaderLog; \
    terms[leaderTerm].isAcknowledged = true }

#define RECEIVE_IN_TERM(term) GRANT_VOTE(NEXT, term) :: GRANT_VOTE(PREVIOUS, term) :: ACCEPT_ENTRIES(term)

/* The witness forgets its count, and counts the current run again. A random count follows no earlier one. */
inline restart_witness(controller, witness) {
    if
    :: controller < STOPPING_COUNT ->
        controllers[controller].counter[witness] =
            (ENFORCES(COUNT_STARTS_AT_RANDOM) -> controllers[controller].counter[witness] + 1 : 0)
    :: else
    fi
}

inline restart_controller() {
    start_run();
    restart_witness(NEXT, self);
    restart_witness(PREVIOUS, self);
    if
    :: restartCount == MAX_RESTARTS -> copy_disk(unusedDisk, oldDisk)
    :: else
    fi
}

/* An old disk without a clean stop has the log of an earlier leader, or none. oldDisk holds one with a clean stop. */
#define ROLL_BACK(oldTerm) d_step { \
    restartCount < MAX_RESTARTS && self == FAULTY_CONTROLLER && oldTerm <= DISK.term; \
    clear_stop(); \
    DISK.term = oldTerm; \
    DISK.log = terms[oldTerm].leaderLog; \
    restart_controller() }

active [3] proctype ControllerProcess() {
    byte self = _pid;
    do
    :: d_step { terms[1].leaderLog == 0 && DISK.term == 1 && restartCount == 0; become_leader() }
    :: ACCEPT_ENTRIES(1)
    :: RECEIVE_IN_TERM(2)
#if MAX_TERM >= 3
    :: RECEIVE_IN_TERM(3)
#endif
    :: d_step {
        RUN.isOpen && DISK.term < MAX_TERM && electionCount < MAX_ELECTIONS && IS_ELECTABLE(LAST_TERM(DISK.log));
        ENTER_TERM(DISK.term + 1);
        DISK.hasVoted = true;
        electionCount++;
        RUN.isCandidate = true;
        terms[DISK.term].requests[self] = terms[DISK.term].requests[self] | BIT(LAST_TERM(DISK.log))
    }
    :: d_step {
        RUN.isCandidate && terms[DISK.term].isGranted[self];
        become_leader()
    }
    :: d_step {
        RUN.isLeader && terms[DISK.term].isAcknowledged;
        terms[DISK.term].isCommitted = true;
        check_leaders();
        REACH_GOAL(COMMIT_WITHOUT_ONE_PEER, RUN.count[NEXT] == NONE)
    }

    :: RECEIVE_STATUS(NEXT)
    :: RECEIVE_STATUS(PREVIOUS)
    :: RECEIVE_COUNT(0)
    :: RECEIVE_COUNT(1)
    :: RECEIVE_COUNT(2)
    :: d_step {
        !RUN.isOpen && RUN.hasHeard[NEXT] + RUN.hasHeard[PREVIOUS] >= 1 + ENFORCES(GATE_NEEDS_BOTH_PEERS);
        open_gate()
    }
    :: d_step {
        !RUN.isOpen && HAS_PROOF;
        RUN.highestTerm = 0;
        RUN.bound = 0;
        open_gate()
    }

    :: d_step {
        restartCount < MAX_RESTARTS && STOPS_CLEANLY && RUN.isOpen &&
            (IS_ELECTABLE(LAST_TERM(DISK.log)) || !ENFORCES(STOP_NEEDS_ELECTABLE_LOG));
        for (loopIndex : 0 .. 2) { DISK.stopCount[loopIndex] = RUN.count[loopIndex] }
        if
        :: ENFORCES(STOP_ENDS_RAFT) -> restart_controller()
        :: else
        fi
    }
    :: d_step { restartCount < MAX_RESTARTS && self < CRASHING_COUNT; restart_controller() }
    :: d_step { restartCount < MAX_RESTARTS && STOPS_CLEANLY; restartCount++; restart_witness(self, self) }
    :: d_step { restartCount < MAX_RESTARTS && self == FAULTY_CONTROLLER && HAS_STOP; copy_disk(DISK, oldDisk) }
    :: ROLL_BACK(0)
    :: ROLL_BACK(1)
    :: ROLL_BACK(2)
    :: d_step {
        restartCount < MAX_RESTARTS && self == FAULTY_CONTROLLER;
        copy_disk(oldDisk, DISK);
        restart_controller()
    }
    od
}
