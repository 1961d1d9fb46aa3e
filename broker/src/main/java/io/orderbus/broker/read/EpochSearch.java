package io.orderbus.broker.read;

import io.orderbus.broker.log.Producer;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a producer epoch wrote. The producer table lists only recent epochs, and the entry
 * that opened each of them lists the ones before it.
 */
public final class EpochSearch implements Cancellable {
  private final LogReader reader;
  private final Predicate<EpochSummary> isAtOrBeforeTarget;
  private final Predicate<EpochSummary> isTarget;
  private final Consumer<Optional<EpochSummary>> callback;
  private final Runnable onExpired;
  private final @Nullable Consumer<UnreadableRange> onUnreadable;
  private Cancellable cursor = Cancellable.NONE;

  /**
   * Prepares a search. {@code onExpired} runs instead of the callback if it needs an expired entry.
   */
  public EpochSearch(
      LogReader reader,
      long producerEpoch,
      Consumer<Optional<EpochSummary>> callback,
      Runnable onExpired) {
    this(reader, producerEpoch, callback, onExpired, null);
  }

  /** The same, but with {@code onUnreadable} it ends at an unreadable entry instead of waiting. */
  public EpochSearch(
      LogReader reader,
      long producerEpoch,
      Consumer<Optional<EpochSummary>> callback,
      Runnable onExpired,
      @Nullable Consumer<UnreadableRange> onUnreadable) {
    this(
        reader,
        epoch -> epoch.producerEpoch() <= producerEpoch,
        epoch -> epoch.producerEpoch() == producerEpoch,
        callback,
        onExpired,
        onUnreadable);
  }

  private EpochSearch(
      LogReader reader,
      Predicate<EpochSummary> isAtOrBeforeTarget,
      Predicate<EpochSummary> isTarget,
      Consumer<Optional<EpochSummary>> callback,
      Runnable onExpired,
      @Nullable Consumer<UnreadableRange> onUnreadable) {
    this.onUnreadable = onUnreadable;
    this.onExpired = onExpired;
    this.reader = reader;
    this.isAtOrBeforeTarget = isAtOrBeforeTarget;
    this.isTarget = isTarget;
    this.callback = callback;
  }

  /** Prepares a search for the epoch that has committed {@code sequence}. */
  public static EpochSearch createForSequence(
      LogReader reader,
      long sequence,
      Consumer<Optional<EpochSummary>> callback,
      Runnable onExpired,
      Consumer<UnreadableRange> onUnreadable) {
    return new EpochSearch(
        reader,
        epoch -> epoch.firstSequence() <= sequence,
        epoch -> epoch.firstSequence() <= sequence && sequence <= epoch.lastSequence(),
        callback,
        onExpired,
        onUnreadable);
  }

  /** Searches the history of {@code producer}. The callback may run within this call. */
  public void start(@Nullable Producer producer) {
    search(producer == null ? List.of() : producer.getEpochs());
  }

  @Override
  public void cancel() {
    cursor.cancel();
  }

  private void search(List<EpochSummary> epochs) {
    boolean isWholeHistory = epochs.size() < Producer.MAX_EPOCH_COUNT;
    if (isWholeHistory || isAtOrBeforeTarget.test(epochs.getLast())) {
      callback.accept(epochs.stream().filter(isTarget).findFirst());
      return;
    }
    EpochSummary oldest = epochs.getLast();
    LogCursor opened =
        reader.openCursor(
            reader.getOpenPosition(oldest),
            this::visit,
            onExpired,
            range -> {
              if (onUnreadable != null) {
                cursor.cancel();
                onUnreadable.accept(range);
              }
            });
    cursor = opened;
    // One hop per task: a long history must not overflow the stack or block the event loop.
    opened.resumeLater();
  }

  private boolean visit(Entry openEntry) {
    List<EpochSummary> epochs = ProducerState.CODEC.decode(openEntry.getBody()).epochs();
    cursor.cancel();
    search(epochs);
    return false;
  }
}
