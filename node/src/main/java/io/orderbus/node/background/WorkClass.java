package io.orderbus.node.background;

/** The kinds of background work, and what each may use. */
public enum WorkClass {
  /** A search or replay of the log that a producer or a query waits for. */
  SEARCH(8, 0, 12),
  /** A reader that is behind, within the tail cache. */
  TAIL_READ(1, 0, 0),
  /** The roll of a stream that can commit. */
  ROLL(0, 16, 0),
  /** The start of a stream's use of the object store. */
  ARCHIVE_START(0, 4, 0),
  /** The start of an object. The task waits for a buffer, which it releases after the upload. */
  UPLOAD(0, 16, 32),
  /** Reading the entries of an object. */
  OFFLOAD(0, 16, 24),
  /**
   * A reader that was near the tail, and has fallen behind the tail cache. It also gets {@linkplain
   * BackgroundScheduler#addTailCredit credit}.
   */
  TAIL_FETCH(2, 0, 48),
  /** Another reader that is not far behind the tail cache. */
  CATCH_UP(0, 4, 24),
  /** A reader that is far behind. However many replays run, they share this one weight. */
  REPLAY(0, 1, 24),
  REPAIR(0, 1, 4),
  /** Rewriting a spill file that is mostly trimmed. */
  COMPACTION(0, 4, 0),
  SCRUB(0, 1, 0);

  /** For work that waits for no tokens: how many full steps each iteration of the loop runs. */
  final int unpacedStepCount;

  /** For other work: its share of the rate, relative to those of the classes that also wait. */
  final int weight;

  /** Bounds its memory. A buffer holds a range that is read ahead, or an object. */
  final int maxBufferCount;

  WorkClass(int unpacedStepCount, int weight, int maxBufferCount) {
    this.unpacedStepCount = unpacedStepCount;
    this.weight = weight;
    this.maxBufferCount = maxBufferCount;
  }
}
