package io.orderbus.client;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What a reader needs to choose its start in a stream.
 *
 * @param start the position of the first retained record
 * @param resumedOffsets where the stream continued after each restore or accepted loss, oldest
 *     first. New records have reused the offsets from there on.
 * @param generationIds the id of the generation that starts at each of {@code resumedOffsets}. The
 *     first generation has 0, and each later one a higher id. A primary and its standby never give
 *     one id to different records.
 */
public record StreamHistory(
    ReaderPosition start, List<Long> resumedOffsets, List<Integer> generationIds) {
  /** Creates the history of a stream whose generations have consecutive ids. */
  public StreamHistory(ReaderPosition start, List<Long> resumedOffsets) {
    this(start, resumedOffsets, IntStream.rangeClosed(1, resumedOffsets.size()).boxed().toList());
  }

  /** Returns the id of the generation after the last of {@code resumedOffsets}. */
  public int getGenerationId() {
    return generationIds.isEmpty() ? 0 : generationIds.get(generationIds.size() - 1);
  }
}
