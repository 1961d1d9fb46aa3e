/* Global state, and the operations on segments that takeover and roll share. */


/* How a target's current (diskId, bootId) compares with the pair in a segment's ensemble. */
#define NOT_MEMBER 0
#define SAME_BOOT 1
#define NEW_BOOT 2
#define NEW_DISK 3

/*
 * The header is the pseudo-entry at startIndex - 1, so a target's copy is the contiguous run
 * [startIndex - 1, storedEnd). Fields named ...End are exclusive, and 0 means "not even the header".
 */
typedef Segment {
    byte epoch;
    byte startIndex;
    byte predecessor;                   /* The last chain segment that the chain commit expects. */
    bool isProposed;                    /* The chain commit was sent. */
    bool isPartial;                     /* Its ensemble names no bootId. */
    byte sentIndex;                     /* Appends up to this index were sent to every member. */
    byte payload[MAX_INDEX + 1];        /* 1 + the number of the owner that created the entry; 0 if none. */
    bool isFlagged[MAX_INDEX + 1];      /* The append carries the zone-local commit flag. */
    byte membership[TARGET_COUNT];
    byte storedEnd[TARGET_COUNT];       /* What each disk holds now. */
    byte acknowledgedEnd[TARGET_COUNT]  /* Sync acknowledgements that were sent. They outlive a disk fault. */
};

/* The fence replies that a takeover attempt has received. */
typedef FenceReplies {
    bool hasReplied[TARGET_COUNT];
    byte authoritativeCount;
    byte newDiskCount;
    byte lowestEnd;                     /* Of the authoritative replies; 0 if there is none. */
    byte secondLowestEnd;               /* The same; 0 if there are fewer than two. */
    byte highestEnd;
    byte secondHighestEnd;              /* 0 without PARTIAL_SEGMENTS. */
    byte highestSegment                 /* The segment that highestEnd describes. */
};

mtype:Phase = { FENCING, RECOVERING, TAKEOVER_PROPOSED, PARTIAL, SERVING, COPYING, JOINT, ROLL_PROPOSED };

typedef OwnerState {
    mtype:Phase phase;                  /* 0 before the epoch is granted. */
    byte epoch;
    byte openSegment;                   /* The last chain segment that this owner knows. */
    byte newSegment;                    /* The segment that its takeover or roll writes; 0 if none. */
    byte commitIndex;
    byte lastFlaggedIndex;              /* The highest index that it sent with the zone-local commit flag. */
    byte replicatedEnd;                 /* From here on, no entry of the tail has two copies; 0 if unknown. */
    FenceReplies replies
};

typedef ControllerState {
    byte epoch;
    byte grantCount;
    byte chainLength;
    byte chain[MAX_SEGMENTS]
};

Segment segments[MAX_SEGMENTS];         /* Numbered in order of creation. */
byte segmentCount;
OwnerState owners[MAX_OWNERS];
ControllerState controller;
byte snapshotEpoch;                     /* A past controller state, as the targets see it. */
byte snapshotChainLength;
byte fencedEpoch[TARGET_COUNT];         /* In memory: a target rejects lower epochs. */

/* Counters for the bounds. */
byte rollCount;
byte takeoverRestartCount;
byte targetRestartCount;
byte diskFaultCount;

/* What any broker has acknowledged or delivered. */
byte committedPayload[MAX_INDEX + 1];
byte highestCommitIndex;

/* Temporaries that are valid within one d_step, and so are not part of the state. */
hidden byte entryIndex, targetIndex, segmentIndex, chainIndex;

#define LAST_CHAIN_SEGMENT controller.chain[controller.chainLength - 1]

/* Sums term(segment, target, index) over all targets. */
#if TARGET_COUNT == 3
#define SUM_TARGETS(term, segment, index) (term(segment, 0, index) + term(segment, 1, index) + term(segment, 2, index))
#else
#define SUM_TARGETS(term, segment, index) \
    (term(segment, 0, index) + term(segment, 1, index) + term(segment, 2, index) + term(segment, 3, index))
#endif

#define IS_MEMBER(segment, target, unused) (segments[segment].membership[target] != NOT_MEMBER)
#define STORES(segment, target, index) (segments[segment].storedEnd[target] > (index))
#define HAS_ACKNOWLEDGED(segment, target, index) (segments[segment].acknowledgedEnd[target] > (index))

#define MEMBER_COUNT(segment) SUM_TARGETS(IS_MEMBER, segment, 0)
#define COPY_COUNT(segment, index) SUM_TARGETS(STORES, segment, index)
#define HAS_QUORUM(segment, index) (SUM_TARGETS(HAS_ACKNOWLEDGED, segment, index) >= 2)

/* Whether segment is among the first length elements of the chain. */
#define IS_CHAIN_ELEMENT(segment, length, index) \
    (index < (length) && controller.chain[index % MAX_SEGMENTS] == (segment))
#define IS_IN_CHAIN(segment, length) \
    (IS_CHAIN_ELEMENT(segment, length, 0) || IS_CHAIN_ELEMENT(segment, length, 1) || \
     IS_CHAIN_ELEMENT(segment, length, 2) || IS_CHAIN_ELEMENT(segment, length, 3))

/* The state of the Owner process that expands the macro, and the two segments that it writes. */
#define SELF owners[ownerId]
#define OPEN_SEGMENT segments[SELF.openSegment]
#define NEW_SEGMENT segments[SELF.newSegment]

inline exclude_target(target) {
    NEW_SEGMENT.membership[target] = NOT_MEMBER
}

/*
 * Opens a segment at firstIndex on the targets' current boots, and sends it the header and the entries of
 * sourceSegment up to lastIndex. Call it inside atomic but outside d_step, because it chooses the ensemble.
 */
inline open_segment(firstIndex, sourceSegment, lastIndex) {
    d_step {
        SELF.newSegment = segmentCount;
        segmentCount++;
        NEW_SEGMENT.epoch = SELF.epoch;
        NEW_SEGMENT.predecessor = SELF.openSegment;
        NEW_SEGMENT.startIndex = firstIndex;
        NEW_SEGMENT.sentIndex = lastIndex;
        for (entryIndex : NEW_SEGMENT.startIndex .. NEW_SEGMENT.sentIndex) {
            NEW_SEGMENT.payload[entryIndex] = segments[sourceSegment].payload[entryIndex];
            NEW_SEGMENT.isFlagged[entryIndex] =
                (!ENFORCES(COPY_CLEARS_FLAG) && segments[sourceSegment].isFlagged[entryIndex])
        }
        for (targetIndex : 0 .. TARGET_COUNT - 1) { NEW_SEGMENT.membership[targetIndex] = SAME_BOOT }
        skip
    }
    if
    :: TARGET_COUNT == 3
    :: ENSEMBLE_CHANGES -> FOR_ANY_TARGET(exclude_target)
    fi
}
