/* The safety properties. Each is asserted through a named variable, so that a violation prints its name. */

hidden byte AGREEMENT_HOLDS, CHAIN_RETAINS_COMMITTED_HOLDS, COMMITTED_HAS_TWO_COPIES_HOLDS, HEADER_HAS_TWO_COPIES_HOLDS;

/* A broker acknowledges the entry to its producer and delivers it to readers. */
inline publish_entry(index, entryPayload) {
    CHECK(AGREEMENT, committedPayload[index] == 0 || committedPayload[index] == entryPayload);
    committedPayload[index] = entryPayload;
    highestCommitIndex = MAX(highestCommitIndex, index)
}

/* Checks, in every state, what a reader that follows the chain would find. */
proctype InvariantMonitor() {
    do
    :: d_step {
        controller.chainLength > 0;
        for (entryIndex : 1 .. highestCommitIndex) {
            /* An index belongs to the last chain segment that starts at or before it. */
            for (chainIndex : 0 .. controller.chainLength - 1) {
                segmentIndex = (segments[controller.chain[chainIndex]].startIndex <= entryIndex ->
                    controller.chain[chainIndex] : segmentIndex)
            }
            CHECK(CHAIN_RETAINS_COMMITTED, committedPayload[entryIndex] != 0 &&
                segments[segmentIndex].payload[entryIndex] == committedPayload[entryIndex]);
            CHECK(COMMITTED_HAS_TWO_COPIES, COPY_COUNT(segmentIndex, entryIndex) + diskFaultCount >= 2)
        }
        for (chainIndex : 0 .. controller.chainLength - 1) {
            segmentIndex = controller.chain[chainIndex];
            CHECK(HEADER_HAS_TWO_COPIES,
                COPY_COUNT(segmentIndex, segments[segmentIndex].startIndex - 1) + diskFaultCount >= 2)
        }
        skip
    }
    od
}
