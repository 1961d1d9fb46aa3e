/*
 * A state-space reduction, not part of the protocol. Targets are interchangeable, so after each step they are
 * renumbered in order of a key. Any renumbering is sound: a key collision only weakens the reduction.
 * A target's number therefore changes from one step of a counterexample to the next.
 */

hidden int sortKey[TARGET_COUNT];
hidden int swapValue;
hidden byte passIndex, ownerIndex;

#define SWAP_WITH_NEXT(array) \
    swapValue = array[targetIndex]; array[targetIndex] = array[targetIndex + 1]; array[targetIndex + 1] = swapValue

inline compute_sort_key() {
    sortKey[targetIndex] = fencedEpoch[targetIndex];
    for (ownerIndex : 1 .. MAX_OWNERS - 1) {
        sortKey[targetIndex] = sortKey[targetIndex] * 2 + owners[ownerIndex].replies.hasReplied[targetIndex]
    }
    for (segmentIndex : 0 .. segmentCount - 1) {
        sortKey[targetIndex] = sortKey[targetIndex] * 64 + segments[segmentIndex].membership[targetIndex] * 16 +
            segments[segmentIndex].storedEnd[targetIndex] * 4 + segments[segmentIndex].acknowledgedEnd[targetIndex]
    }
}

/* Must swap every array that is indexed by target. */
inline swap_target_with_next() {
    SWAP_WITH_NEXT(sortKey);
    SWAP_WITH_NEXT(fencedEpoch);
    for (ownerIndex : 1 .. MAX_OWNERS - 1) { SWAP_WITH_NEXT(owners[ownerIndex].replies.hasReplied) }
    for (segmentIndex : 0 .. segmentCount - 1) {
        SWAP_WITH_NEXT(segments[segmentIndex].membership);
        SWAP_WITH_NEXT(segments[segmentIndex].storedEnd);
        SWAP_WITH_NEXT(segments[segmentIndex].acknowledgedEnd)
    }
}

inline sort_targets() {
    for (targetIndex : 0 .. TARGET_COUNT - 1) { compute_sort_key() }
    for (passIndex : 2 .. TARGET_COUNT) {
        for (targetIndex : 0 .. TARGET_COUNT - passIndex) {
            if
            :: sortKey[targetIndex] > sortKey[targetIndex + 1] -> swap_target_with_next()
            :: else
            fi
        }
    }
    skip
}
