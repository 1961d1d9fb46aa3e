package io.orderbus.broker.session;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.EpochSearch;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.read.LogReader;
import io.orderbus.broker.read.OffsetSearch;
import io.orderbus.broker.read.ProducerSearch;
import io.orderbus.broker.role.BrokerCounters;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.CommittedBatch;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.ProducerEnded;
import io.orderbus.protocol.message.ClientMessage.ProducerExpired;
import io.orderbus.protocol.message.ClientMessage.ProducerReady;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.Command.ListBatches;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.BatchesListed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One producer epoch on one client connection. It acknowledges the epoch's batches as they commit,
 * and finds those that committed earlier: in this broker's memory, in the owner's, or in the log.
 */
final class ProducerSession implements Producer.Observer {
  private static final long THROTTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ClientConnection client;
  private final ConnectedClient connectedClient;
  private final ServedStream stream;
  private final StreamLog log;
  private final AttachProducer request;
  private final String producerName;
  private final long producerEpoch;
  private final ArrivalTimes arrivals = new ArrivalTimes();
  private final BrokerCounters counters;

  private final long attachedSequence;
  private long ackedSequence;

  /** What the client was last told; null means ready. */
  private @Nullable SuspendReason suspendReason = SuspendReason.UNAVAILABLE;

  /**
   * False at first, and during a replay that starts while this session is unavailable, so that the
   * client keeps a session that acknowledges.
   */
  private boolean caughtUp;

  private boolean searchingObjects;

  /** Whether the owner was asked for acknowledgements since the session last had them all. */
  private boolean hasAskedOwner;

  private boolean closed;
  private @Nullable Cancellable throttleTimer;
  private @Nullable AppendThrottle quotaThrottle;
  private @Nullable Cancellable search;

  ProducerSession(ClientConnection client, ServedStream stream, AttachProducer attach) {
    this.client = client;
    this.connectedClient = client.getClient();
    this.stream = stream;
    this.log = stream.getContext().log();
    this.request = attach;
    this.counters = stream.getContext().broker().counters();
    this.producerName = attach.producerName();
    this.producerEpoch = attach.producerEpoch();
    this.attachedSequence = attach.ackedSequence();
    this.ackedSequence = attachedSequence;
    stream.getClients().addSession(this);
  }

  Connection getConnection() {
    return client.getConnection();
  }

  AttachProducer getRequest() {
    return request;
  }

  int getStreamId() {
    return log.getStreamId();
  }

  long getProducerEpoch() {
    return producerEpoch;
  }

  /** Passes the current, verified batch of {@code batch} on to the owner. */
  void append(BatchReader batch, long arrivalNanos) {
    if (batch.getBaseSequence() <= attachedSequence && isUncommitted(batch)) {
      reject(
          "the client appends sequence=%d, which is not committed"
              .formatted(batch.getBaseSequence()));
      return;
    }
    if (batch.getBaseSequence() > ackedSequence) {
      arrivals.addBatch(batch.getBaseSequence(), batch.getLastSequence(), arrivalNanos);
    }
    if (suspendReason != null
        && (quotaThrottle == null || !quotaThrottle.tryAdmitInFlight(batch))) {
      return;
    }
    int recordBytes = batch.getRecordBytes();
    connectedClient.recordAppend(recordBytes);
    AppendThrottle quota = findQuotaThrottle();
    if (quota != null) {
      quota.chargeBatch(batch, recordBytes, ackedSequence);
    }
    if (!stream.getRole().append(batch)) {
      throttle();
    } else if (quota != null
        && suspendReason == null
        && quota.checkSuspension(/* wasReady= */ true)) {
      connectedClient.recordThrottle();
      updateReadiness();
    }
  }

  /** Returns null if the client's name has never had a quota. */
  private @Nullable AppendThrottle findQuotaThrottle() {
    QuotaAccount account = connectedClient.findAccount();
    if (quotaThrottle == null && account != null) {
      quotaThrottle =
          new AppendThrottle(account.getAppends(), getConnection(), this::updateReadiness);
    }
    return quotaThrottle;
  }

  /** Passes a heartbeat on to the owner, once the epoch is known to be this producer's. */
  void forwardHeartbeat() {
    if (caughtUp) {
      stream.getRole().handleProducerHeartbeat(producerEpoch);
    }
  }

  /** Acknowledges a committed batch of this epoch, if it is the next one. */
  @Override
  public void handleCommittedBatch(BatchReader batch, long baseOffset) {
    if (batch.getBaseSequence() == ackedSequence + 1) {
      acknowledgeNextBatch(batch.getRecordCount(), baseOffset);
    } else if (search == null
        && batch.getBaseSequence() <= ackedSequence
        && ackedSequence < batch.getLastSequence()) {
      reject("the sequence is not the last of a batch");
    }
  }

  /** Suspends the producer briefly after a dropped batch, so that it retransmits. */
  void throttle() {
    if (throttleTimer == null) {
      counters.recordThrottle();
      connectedClient.recordThrottle();
      EventLoop eventLoop = stream.getContext().broker().eventLoop();
      throttleTimer =
          eventLoop.schedule(
              eventLoop.getRandom().nextLong(THROTTLE_NANOS, 2 * THROTTLE_NANOS),
              () -> {
                throttleTimer = null;
                updateReadiness();
              });
      updateReadiness();
    }
  }

  /** Returns whether the epoch is open, and the client has all its acknowledgements. */
  boolean isUpToDate() {
    Producer producer = log.getProducers().findOpen(producerEpoch);
    return caughtUp && producer != null && producer.getLastSequence() == ackedSequence;
  }

  /** Brings the client up to date with the stream's availability and producer table. */
  void update() {
    updateReadiness();
    // A follower can be behind the entry that opened the epoch.
    if (search == null && stream.getContext().hasReachedEpoch(producerEpoch)) {
      var producerSearch = new ProducerSearch(log, getReader(), producerName);
      search = producerSearch;
      producerSearch.findRow(
          log::getProducers, row -> searchEpoch(row.producer()), this::handlePageFailure);
    }
  }

  private void searchEpoch(@Nullable Producer producer) {
    EpochSearch epochSearch =
        new EpochSearch(
            getReader(), producerEpoch, epoch -> handleEpoch(epoch, producer), this::handleExpiry);
    search = epochSearch;
    epochSearch.start(producer);
  }

  void close() {
    closed = true;
    Stream.of(throttleTimer, search).filter(Objects::nonNull).forEach(Cancellable::cancel);
    if (quotaThrottle != null) {
      quotaThrottle.close();
    }
    stream.getClients().removeSession(this);
  }

  private boolean isUncommitted(BatchReader batch) {
    Producer producer = log.getProducers().findOpen(producerEpoch);
    return producer != null && batch.getBaseSequence() > producer.getLastSequence();
  }

  private void acknowledgeNextBatch(int recordCount, long baseOffset) {
    client.sendAck(getStreamId(), producerEpoch, ackedSequence + 1, recordCount, baseOffset);
    ackedSequence += recordCount;
    if (!arrivals.isEmpty()) {
      recordLatency(recordCount);
    }
  }

  /** Records the latency of the batch that ends at {@code ackedSequence}. */
  private void recordLatency(int recordCount) {
    long latencyNanos = arrivals.removeBatch(ackedSequence, client.getAckTimeNanos());
    if (latencyNanos != ArrivalTimes.UNKNOWN_LATENCY) {
      long latencyMicros = TimeUnit.NANOSECONDS.toMicros(latencyNanos);
      counters.getAckLatency().recordLatency(latencyMicros, recordCount);
      stream.getClients().recordAcknowledgements(latencyMicros, recordCount);
    }
  }

  private void updateReadiness() {
    SuspendReason reason =
        switch (stream.getClients().getAvailability()) {
          case UNAVAILABLE -> SuspendReason.UNAVAILABLE;
          case NO_SPACE -> SuspendReason.NO_SPACE;
          case OVERLOADED -> SuspendReason.OVERLOADED;
          case AVAILABLE -> throttleTimer == null ? null : SuspendReason.OVERLOADED;
        };
    if (stream.getClients().isReadOnly()) {
      reason = SuspendReason.UNAVAILABLE;
    }
    if (!caughtUp || log.getProducers().findOpen(producerEpoch) == null) {
      reason =
          searchingObjects && reason != SuspendReason.UNAVAILABLE
              ? SuspendReason.SEARCHING
              : SuspendReason.UNAVAILABLE;
    }
    AppendThrottle quota = findQuotaThrottle();
    if (quota != null && reason != null) {
      quota.dropInFlight();
    } else if (quota != null && quota.checkSuspension(/* wasReady= */ suspendReason == null)) {
      reason = SuspendReason.OVERLOADED;
    }
    if (reason != suspendReason) {
      suspendReason = reason;
      client.send(
          reason == null
              ? new ProducerReady(getStreamId(), producerEpoch)
              : new ProducerSuspended(getStreamId(), producerEpoch, reason));
    }
  }

  private void handleEpoch(Optional<EpochSummary> found, @Nullable Producer producer) {
    search = null;
    if (producer == null || found.isEmpty() || ackedSequence < found.get().firstSequence() - 1) {
      reject("the producer has no such epoch, or the sequence precedes it");
      return;
    }
    EpochSummary epoch = found.get();
    acknowledgeBatches(log.findBatches(producerName, ackedSequence + 1, epoch.lastSequence()));
    if (ackedSequence < epoch.lastSequence()) {
      caughtUp &= suspendReason != SuspendReason.UNAVAILABLE;
      if (!tryAskOwner(epoch)) {
        searchLog(epoch);
      }
    } else if (!producer.isOpen(producerEpoch)) {
      boolean isSuperseded = producer.getProducerEpoch() != producerEpoch;
      client.send(
          new ProducerEnded(
              getStreamId(),
              producerEpoch,
              epoch.lastSequence(),
              isSuperseded,
              producer.toState().closeReason() == CloseReason.EVICTED));
      client.removeSession(this);
    } else {
      caughtUp = true;
      hasAskedOwner = false;
      searchingObjects = false;
      updateReadiness();
    }
  }

  /** An expired write is reported as expired, whether or not an index still has it. */
  private void acknowledgeBatches(List<CommittedBatch> batches) {
    long retainedOffset = getReader().getRetainedStart().offset();
    for (CommittedBatch batch : batches) {
      if (batch.baseSequence() == ackedSequence + 1 && batch.baseOffset() >= retainedOffset) {
        acknowledgeNextBatch(batch.recordCount(), batch.baseOffset());
      }
    }
  }

  /** A search would read the entries of all producers from the targets, once for each session. */
  private boolean tryAskOwner(EpochSummary epoch) {
    if (hasAskedOwner) {
      return false;
    }
    var query =
        new ListBatches(
            getStreamId(),
            request.generation(),
            producerName,
            ackedSequence + 1,
            epoch.lastSequence());
    hasAskedOwner = stream.getRole().tryListBatches(query, this::handleOwnerResult);
    if (hasAskedOwner) {
      search = Cancellable.NONE;
      updateReadiness();
    }
    return hasAskedOwner;
  }

  private void handleOwnerResult(Result result) {
    if (!closed) {
      if (result instanceof BatchesListed(List<CommittedBatch> batches)) {
        acknowledgeBatches(batches);
      }
      restartSearch();
    }
  }

  private void searchLog(EpochSummary epoch) {
    OffsetSearch offsetSearch =
        new OffsetSearch(
            getReader(),
            epoch,
            ackedSequence + 1,
            offset -> replayAcks(offset, epoch),
            this::handleExpiry);
    search = offsetSearch;
    searchingObjects = getReader().isCold(epoch.endOffset() - 1);
    updateReadiness();
    offsetSearch.setColdProbeListener(this::reportColdSearch);
    offsetSearch.start();
  }

  /** The first missing acknowledgement can be cold although the last one is not. */
  private void reportColdSearch() {
    searchingObjects = true;
    updateReadiness();
  }

  /** Acknowledges the epoch's batches from {@code offset} on, and then looks for newer ones. */
  private void replayAcks(long offset, EpochSummary epoch) {
    BatchReader batch = new BatchReader();
    LogCursor.Visitor visitor =
        entry -> {
          if (entry.getType() == EntryType.DATA) {
            batch.reset(entry);
            for (long base = entry.getBaseOffset();
                batch.nextBatch();
                base += batch.getRecordCount()) {
              if (batch.getProducerEpoch() == producerEpoch) {
                handleCommittedBatch(batch, base);
              }
            }
          }
          if (entry.getEndOffset() < epoch.endOffset() || isBehindOpenEpoch(epoch)) {
            return true;
          }
          finishReplay(epoch);
          return false;
        };
    LogCursor cursor =
        getReader().openCursor(LogPosition.atOffset(offset), visitor, this::restartSearch);
    search = cursor;
    cursor.resume();
  }

  /** Returns whether batches have committed during a replay. A new search would never catch up. */
  private boolean isBehindOpenEpoch(EpochSummary replayed) {
    Producer producer = log.getProducers().findOpen(producerEpoch);
    return producer != null
        && ackedSequence >= replayed.lastSequence()
        && ackedSequence < producer.getLastSequence();
  }

  private void finishReplay(EpochSummary epoch) {
    Objects.requireNonNull(search).cancel();
    search = null;
    if (ackedSequence < epoch.lastSequence()) {
      reject("the sequence is not the last of a batch");
    } else {
      update();
    }
  }

  private void restartSearch() {
    Objects.requireNonNull(search).cancel();
    search = null;
    update();
  }

  private void handlePageFailure(Failure failure) {
    // The next update searches again.
    search = null;
    if (failure.code() == ErrorCode.EXPIRED) {
      handleExpiry();
    }
  }

  private void handleExpiry() {
    client.send(new ProducerExpired(getStreamId(), producerEpoch, ackedSequence));
    client.removeSession(this);
  }

  private void reject(String cause) {
    client.removeSession(this);
    client.disconnect(
        "cannot attach producer %s with producerEpoch=%d, ackedSequence=%d: %s"
            .formatted(producerName, producerEpoch, ackedSequence, cause));
  }

  private LogReader getReader() {
    return stream.getContext().reader();
  }
}
