package io.orderbus.simulation.history;

import io.orderbus.client.AppendResult;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import io.orderbus.client.internal.ProducerEvents;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.transport.simulated.Simulator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The one log that all clients of a stream must agree on. Each acknowledgement, read, outcome and
 * end offset is checked against all earlier ones when it is recorded.
 */
public final class StreamHistory {
  private final String streamName;
  private final Simulator simulator;
  private final Violations violations;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, Write> writesByRecordOffset = new HashMap<>();
  private final Map<String, ProducerOrder> producers = new TreeMap<>();
  private final List<ReadTrace> traces = new ArrayList<>();
  private final Map<Long, Long> openIndexesByEpoch = new HashMap<>();
  private long knownEndOffset;
  private long knownEventId;
  private final Map<String, ProducerEvent> lastEventsByProducer = new HashMap<>();

  /** The records and events below {@link #retainedStart}, which no replay can get. */
  private final ReadTrace expiredTrace;

  private LogPosition retainedStart = new LogPosition(1, 0);
  private long retainedMicros = Long.MIN_VALUE;
  private final List<Long> knownTimestampsMicros = new ArrayList<>();

  public StreamHistory(String streamName, Simulator simulator, Violations violations) {
    this.streamName = streamName;
    this.simulator = simulator;
    this.violations = violations;
    this.expiredTrace = new ReadTrace(ReaderOptions.fromOffset(0), 0, 0, violations);
  }

  public String getStreamName() {
    return streamName;
  }

  /** Returns all writes, in the order of their appends. */
  public List<Write> getWrites() {
    return Collections.unmodifiableList(writes);
  }

  /** Returns the offset below which some client has learned that all records are committed. */
  public long getKnownEndOffset() {
    return knownEndOffset;
  }

  /** Adds a write that is about to be appended. {@code cursor} can be {@link Write#NONE}. */
  public Write addWrite(int recordCount, int recordBytes, long cursor) {
    writes.add(
        new Write(
            writes.size(),
            recordCount,
            recordBytes,
            cursor,
            simulator.getTimeNanos(),
            knownEndOffset));
    return writes.getLast();
  }

  public void recordTransmit(Write write, WriteId writeId) {
    violations.check(
        write.writeId == null && !write.isRejected(),
        () -> "%s is transmitted as %s".formatted(write, writeId));
    write.writeId = writeId;
  }

  public void recordAck(Write write, long offset) {
    violations.check(write.ackNanos == Write.NONE, () -> write + " is acknowledged twice");
    write.ackNanos = simulator.getTimeNanos();
    recordResult(write);
    recordCommit(write, offset);
  }

  public void recordUnknown(Write write, WriteId writeId) {
    violations.check(
        writeId.equals(write.writeId), () -> "%s is unknown as %s".formatted(write, writeId));
    write.reportedUnknown = true;
    recordResult(write);
  }

  public void recordRejection(Write write, RejectReason reason) {
    recordResult(write);
    recordOutcome(write, new AppendResult.Rejected(reason));
  }

  /** Records the answer to an outcome query. */
  public void recordOutcome(Write write, AppendResult.Outcome outcome) {
    switch (outcome) {
      case AppendResult.Committed(long offset) -> recordCommit(write, offset);
      case AppendResult.Rejected(RejectReason reason) -> {
        violations.check(
            !write.isCommitted(),
            () -> "%s is committed and rejected with %s".formatted(write, reason));
        write.rejectReason = write.isRejected() ? write.rejectReason : reason;
      }
    }
  }

  void recordOpenEntry(long producerEpoch, long index) {
    openIndexesByEpoch.put(producerEpoch, index);
  }

  /** Records that the producer of an unknown {@code write} will get no outcome. */
  public void recordExpiry(Write write, LogPosition retainedStart) {
    violations.check(
        openIndexesByEpoch.get(write.writeId.producerEpoch()) < retainedStart.index(),
        () -> "%s has expired, and its whole epoch is after %s".formatted(write, retainedStart));
    write.expired = true;
  }

  /** Records that a query for {@code write} failed with {@code EXPIRED}. */
  public void recordExpiredOutcome(Write write, LogPosition retainedStart) {
    recordExpiry(write, retainedStart);
    write.expiredBelowOffset = retainedStart.offset();
  }

  /** Records the position at which an epoch of {@code producerName} opened. */
  public void recordPosition(String producerName, ProducerPosition position) {
    getProducer(producerName).addPosition(position);
  }

  public void recordRead(long offset, ByteBuffer payload) {
    Write write = writes.get(payload.getInt(payload.position()));
    int recordIndex = payload.getInt(payload.position() + Integer.BYTES);
    violations.check(
        payload.equals(write.createPayload(recordIndex)),
        () -> "the payload at offset=%d differs from %s".formatted(offset, write));
    recordCommit(write, offset - recordIndex);
  }

  /** Starts the trace of a reader that is about to be opened. */
  public ReadTrace addTrace(ReaderOptions options) {
    traces.add(new ReadTrace(options, knownEndOffset, knownEventId, violations));
    return traces.getLast();
  }

  public boolean hasTraces() {
    return !traces.isEmpty();
  }

  /** Returns timestamps that readers with a trace have got, in increasing order. */
  public List<Long> getKnownTimestampsMicros() {
    return Collections.unmodifiableList(knownTimestampsMicros);
  }

  public void recordEvent(ProducerEvent event) {
    knownEventId = Math.max(knownEventId, event.eventId());
    lastEventsByProducer.merge(
        event.producerName(),
        event,
        (known, _) -> known.eventId() > event.eventId() ? known : event);
    recordTimestamp(event.timestampMicros());
  }

  /** Checks the tag and the producer epoch of a record that was passed to {@link #recordRead}. */
  public void recordAttributes(long offset, long timestampMicros, long tag, long producerEpoch) {
    Write write = writesByRecordOffset.get(offset);
    violations.check(
        write != null
            && tag == write.getTag((int) (offset - write.offset))
            && producerEpoch == write.writeId.producerEpoch(),
        () ->
            "offset=%d has tag=%d, producerEpoch=%d, but is %s"
                .formatted(offset, tag, producerEpoch, write));
    recordTimestamp(timestampMicros);
  }

  /** Returns the newest event of {@code producerName} that is known. */
  public ProducerEvent getLastEvent(String producerName) {
    return lastEventsByProducer.get(producerName);
  }

  /** Records the next entry that has expired, or the checkpoint at {@code newRetainedStart}. */
  public void recordExpiredEntry(Entry entry, LogPosition newRetainedStart) {
    retainedMicros = Math.max(retainedMicros, entry.getTimestampMicros());
    if (entry.getIndex() != retainedStart.index() || entry.getIndex() == newRetainedStart.index()) {
      return;
    }
    retainedStart = entry.getNextPosition();
    recordEntry(entry, expiredTrace);
  }

  /** Adds the events and records of {@code entry} to {@code trace}. */
  public void recordEntry(Entry entry, ReadTrace trace) {
    for (ProducerEvent event : ProducerEvents.decodeEvents(entry)) {
      recordEvent(event);
      trace.recordEvent(event);
    }
    RecordReader records = new RecordReader();
    for (records.reset(entry); records.nextRecord(); ) {
      trace.recordRead(
          records.getOffset(),
          entry.getTimestampMicros(),
          records.getTag(),
          records.getProducerEpoch());
    }
  }

  /** Returns whether {@code eventId} is the newest known event, or that has expired. */
  public boolean isLastEvent(long eventId) {
    return eventId == knownEventId || knownEventId / 2 < retainedStart.index();
  }

  /** Checks every trace against the expired entries and {@code replay}, which has all the rest. */
  public void checkTraces(ReadTrace replay) {
    ReadTrace complete = new ReadTrace(ReaderOptions.fromOffset(0), 0, 0, violations);
    complete.addItems(expiredTrace, new LogPosition(1, 0));
    complete.addItems(replay, retainedStart);
    complete.checkEpochs();
    traces.forEach(trace -> trace.checkAgainst(complete, retainedStart, retainedMicros));
  }

  /** Records the answer to a query that started at {@link #getKnownEndOffset} {@code minOffset}. */
  public void recordEndOffset(long minOffset, long endOffset) {
    violations.check(
        endOffset >= minOffset,
        () ->
            "endOffset=%d of %s is stale: %d was known before the query"
                .formatted(endOffset, streamName, minOffset));
    knownEndOffset = Math.max(knownEndOffset, endOffset);
  }

  /** Checks what needs the whole log. Call it once the log has been read to its end. */
  public void checkComplete() {
    violations.check(
        writesByRecordOffset.size() == knownEndOffset,
        () ->
            "%s has %d records below endOffset=%d"
                .formatted(streamName, writesByRecordOffset.size(), knownEndOffset));
    producers.values().forEach(ProducerOrder::checkComplete);
    for (Write write : writes) {
      violations.check(
          write.offset < write.expiredBelowOffset,
          () -> "a query for %s failed, although it was retained".formatted(write));
    }
  }

  private void recordTimestamp(long timestampMicros) {
    if (knownTimestampsMicros.isEmpty() || knownTimestampsMicros.getLast() < timestampMicros) {
      knownTimestampsMicros.add(timestampMicros);
    }
  }

  private void recordResult(Write write) {
    if (write.firstResultNanos == Write.NONE) {
      write.firstResultNanos = simulator.getTimeNanos();
    }
  }

  private void recordCommit(Write write, long offset) {
    if (write.isCommitted() || write.isRejected() || write.writeId == null) {
      violations.check(
          write.offset == offset, () -> "%s appears at offset=%d".formatted(write, offset));
      return;
    }
    write.offset = offset;
    violations.check(
        offset >= write.minOffset,
        () ->
            "%s is below endOffset=%d, which preceded its append"
                .formatted(write, write.minOffset));
    Set<String> zones = write.syncedZonesByOffset.getOrDefault(offset, Set.of());
    violations.check(
        zones.size() >= 2,
        () -> "%s is visible, but synced only in zones=%s".formatted(write, zones));
    for (int index = 0; index < write.recordCount; index++) {
      Write other = writesByRecordOffset.put(offset + index, write);
      violations.check(other == null, () -> "%s overlaps %s".formatted(write, other));
    }
    knownEndOffset = Math.max(knownEndOffset, offset + write.recordCount);
    getProducer(write.writeId.producerName()).addCommittedWrite(write);
  }

  private ProducerOrder getProducer(String producerName) {
    return producers.computeIfAbsent(producerName, _ -> new ProducerOrder(violations));
  }
}
