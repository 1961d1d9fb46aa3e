package io.orderbus.broker.read;

import io.orderbus.protocol.log.UnreadableRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The offsets that a search has failed to probe. It continues around them, since its answer may lie
 * elsewhere.
 */
final class UnreadableProbes {
  /** No probe from {@code startOffset} to the end of {@code range} narrows the search. */
  private record Failure(long startOffset, UnreadableRange range) {}

  /**
   * Bounds a search among many damaged objects. It suffices to bisect to the start of one range.
   */
  private static final int MAX_FAILURE_COUNT = 32;

  private final List<Failure> failures = new ArrayList<>();
  private final Consumer<UnreadableRange> onExhausted;

  /** {@code onExhausted} gets the range that hides the answer. */
  UnreadableProbes(Consumer<UnreadableRange> onExhausted) {
    this.onExhausted = onExhausted;
  }

  /** Records that the read from {@code probeOffset} has ended at {@code range}. */
  void addFailure(long probeOffset, UnreadableRange range) {
    failures.add(new Failure(Math.min(probeOffset, range.start().offset()), range));
  }

  /**
   * Passes {@code preferredOffset} to {@code probe}, or else another offset from {@code lowOffset}
   * to {@code highOffset}, exclusive. Calls {@code onExhausted} instead if all have failed.
   */
  void startProbe(long preferredOffset, long lowOffset, long highOffset, LongConsumer probe) {
    if (failures.size() > MAX_FAILURE_COUNT) {
      onExhausted.accept(failures.getFirst().range());
      return;
    }
    long offset = preferredOffset;
    while (skipFailures(offset) >= highOffset) {
      if (offset == lowOffset) {
        onExhausted.accept(findFailure(offset).orElseThrow().range());
        return;
      }
      offset =
          lowOffset + Math.max(0, findFailure(offset).orElseThrow().startOffset() - lowOffset) / 2;
    }
    probe.accept(skipFailures(offset));
  }

  private long skipFailures(long offset) {
    return findFailure(offset)
        .map(failure -> skipFailures(failure.range().end().offset()))
        .orElse(offset);
  }

  private Optional<Failure> findFailure(long offset) {
    return failures.stream()
        .filter(
            failure -> failure.startOffset() <= offset && offset < failure.range().end().offset())
        .findFirst();
  }
}
