package io.orderbus.broker.log;

import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.Result.ProducerInfo;
import io.orderbus.protocol.message.SessionStart;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mutable form of a {@link ProducerState}: one row of a {@link ProducerTable}. */
public final class Producer {
  /** Receives the committed batches of one epoch. */
  public interface Observer {
    Observer NONE = (_, _) -> {};

    void handleCommittedBatch(BatchReader batch, long baseOffset);
  }

  /** How many epochs a row lists. Older ones are found in the log. */
  public static final int MAX_EPOCH_COUNT = 4;

  private final ProducerState initialState;
  private final long producerEpoch;
  private long lastSequence;
  private long endOffset;
  private boolean hasCursor;
  private long cursor;

  /** Where the {@link BatchIndex} has the batch that ends at {@code lastSequence}. */
  private long indexPosition = BatchIndex.NO_POSITION;

  /** The last open, batch or heartbeat on the owner's tick clock; 0 if it saw none. */
  private long activityNanos;

  private Observer observer = Observer.NONE;
  private long observerVersion;

  public Producer(ProducerState state) {
    EpochSummary epoch = state.getNewestEpoch();
    initialState = state;
    producerEpoch = epoch.producerEpoch();
    lastSequence = epoch.lastSequence();
    endOffset = epoch.endOffset();
    hasCursor = state.hasCursor();
    cursor = state.cursor();
  }

  /**
   * Returns the state of producer {@code name} after an entry at {@code openOffset} opens it.
   *
   * @param previous its row until then, if it has one
   */
  public static ProducerState createOpenedState(
      String name,
      long nonce,
      int sessionTimeoutMillis,
      SessionStart sessionStart,
      long producerEpoch,
      long openOffset,
      @Nullable Producer previous) {
    long lastSequence = previous == null ? 0 : previous.lastSequence;
    List<EpochSummary> epochs = new ArrayList<>();
    epochs.add(
        new EpochSummary(producerEpoch, openOffset, lastSequence + 1, lastSequence, openOffset));
    boolean isContinuous = sessionStart != SessionStart.SINGLE_EPOCH;
    if (previous == null) {
      return new ProducerState(
          name,
          nonce,
          true,
          false,
          0,
          epochs,
          sessionTimeoutMillis,
          CloseReason.NONE,
          isContinuous);
    }
    previous.getEpochs().stream().limit(MAX_EPOCH_COUNT - 1).forEach(epochs::add);
    boolean endsSession =
        previous.initialState.open()
            || (previous.isInterrupted() && sessionStart != SessionStart.RESUMED);
    CloseReason reason = endsSession ? CloseReason.FENCED : CloseReason.NONE;
    return new ProducerState(
        name,
        nonce,
        true,
        previous.hasCursor,
        previous.cursor,
        epochs,
        sessionTimeoutMillis,
        reason,
        isContinuous);
  }

  /** Returns this producer's state after its newest epoch has ended. */
  public ProducerState createClosedState(CloseReason reason) {
    return createState(false, reason);
  }

  public ProducerState toState() {
    return createState(initialState.open(), initialState.closeReason());
  }

  public ProducerInfo toInfo() {
    return new ProducerInfo(producerEpoch, initialState.open(), lastSequence, hasCursor, cursor);
  }

  /** Returns the newest epoch. */
  public long getProducerEpoch() {
    return producerEpoch;
  }

  /** Returns whether {@code epoch} is the newest epoch, and accepts batches. */
  public boolean isOpen(long epoch) {
    return epoch == producerEpoch && initialState.open();
  }

  /** See {@link ProducerState#isInterrupted}. */
  public boolean isInterrupted() {
    return initialState.isInterrupted();
  }

  String getName() {
    return initialState.name();
  }

  boolean listsEpoch(long epoch) {
    return epoch <= producerEpoch
        && epoch >= initialState.epochs().getLast().producerEpoch()
        && initialState.epochs().stream().anyMatch(listed -> listed.producerEpoch() == epoch);
  }

  public long getNonce() {
    return initialState.nonce();
  }

  public long getLastSequence() {
    return lastSequence;
  }

  /** Returns the most recent epochs, newest first. */
  public List<EpochSummary> getEpochs() {
    List<EpochSummary> epochs = new ArrayList<>(initialState.epochs());
    EpochSummary newest = initialState.getNewestEpoch();
    epochs.set(
        0,
        new EpochSummary(
            producerEpoch, newest.openOffset(), newest.firstSequence(), lastSequence, endOffset));
    return epochs;
  }

  /** Records {@code batch}, which has the next sequence and starts at {@code baseOffset}. */
  public void applyBatch(BatchReader batch, long baseOffset) {
    lastSequence = batch.getLastSequence();
    endOffset = baseOffset + batch.getRecordCount();
    if (batch.hasCursor()) {
      hasCursor = true;
      cursor = batch.getCursor();
    }
  }

  public long getActivityNanos() {
    return activityNanos;
  }

  public void recordActivity(long nowNanos) {
    activityNanos = nowNanos;
  }

  /**
   * Returns the observer that was set with {@code version}, which is positive. A log's listener
   * caches it in the row, so that a commit looks up each batch only once.
   */
  public @Nullable Observer findObserver(long version) {
    return observerVersion == version ? observer : null;
  }

  public void setObserver(long version, Observer newObserver) {
    observerVersion = version;
    observer = newObserver;
  }

  long getIndexPosition() {
    return indexPosition;
  }

  void setIndexPosition(long position) {
    indexPosition = position;
  }

  private ProducerState createState(boolean open, CloseReason reason) {
    return new ProducerState(
        initialState.name(),
        getNonce(),
        open,
        hasCursor,
        cursor,
        getEpochs(),
        initialState.sessionTimeoutMillis(),
        reason,
        initialState.continuous());
  }
}
