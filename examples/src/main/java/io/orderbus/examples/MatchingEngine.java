package io.orderbus.examples;

import io.orderbus.client.ProducerEvent;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.Request;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The state that a stream's records and events imply: the book, and the reports that are not in the
 * stream yet. Reports are numbered from 0. Every instance that reads the stream from its start
 * computes the same ones. Not thread-safe.
 */
final class MatchingEngine {
  private static final int SNAPSHOT_VERSION = 1;

  private final OrderBook book = new OrderBook();
  private final Map<Long, String> openProducersByEpoch = new HashMap<>();
  private final NavigableMap<Long, ExecutionReport> pendingReportsByNumber = new TreeMap<>();
  private long reportCount;
  private long lastMatcherEpoch;
  private boolean matcherMayReopen;
  private long lastEventId;

  /** Returns the engine that {@link #encodeSnapshot} encoded. */
  static MatchingEngine decodeSnapshot(byte[] snapshot) {
    var engine = new MatchingEngine();
    try (var input = new DataInputStream(new ByteArrayInputStream(snapshot))) {
      engine.readState(input);
    } catch (IOException e) {
      throw new UncheckedIOException("the snapshot is not that of this matcher", e);
    }
    return engine;
  }

  byte[] encodeSnapshot() {
    var snapshot = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(snapshot)) {
      writeState(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return snapshot.toByteArray();
  }

  /** Ignores a record that is malformed, or whose producer may not send it. */
  void applyRecord(long offset, long producerEpoch, ByteBuffer payload) {
    String producerName = openProducersByEpoch.get(producerEpoch);
    if (producerName == null) {
      throw new IllegalStateException(
          "the record at offset=%d has producerEpoch=%d, which no applied event has opened"
              .formatted(offset, producerEpoch));
    }
    switch (MessageCodec.decodeMessage(payload).orElse(null)) {
      case Request request when Gateway.getProducerName(request.gatewayId()).equals(producerName) ->
          book.applyRequest(offset, request, this::addReport);
      case ExecutionReport report when Matcher.PRODUCER_NAME.equals(producerName) ->
          removeReport(offset, report);
      case null, default -> {}
    }
  }

  /** Cancels on disconnect: a gateway's orders end with its session. */
  void applyEvent(ProducerEvent event) {
    // A reader that starts at a snapshot's offset gets the events at that offset again.
    if (event.eventId() <= lastEventId) {
      return;
    }
    lastEventId = event.eventId();
    if (event.producerName().equals(Matcher.PRODUCER_NAME)) {
      lastMatcherEpoch = event.producerEpoch();
      matcherMayReopen =
          event.type() == ProducerEvent.Type.WRITE_TIMEOUT
              || event.type() == ProducerEvent.Type.OUTCOME_QUERY;
    }
    if (event.isClose()) {
      openProducersByEpoch.remove(event.producerEpoch());
    } else {
      openProducersByEpoch.put(event.producerEpoch(), event.producerName());
    }
    if (event.isSessionEnd()) {
      Gateway.parseGatewayId(event.producerName())
          .ifPresent(
              gatewayId -> book.cancelGatewayOrders(event.offset(), gatewayId, this::addReport));
    }
  }

  /** Returns whether the last matcher epoch has ended, and is no older than {@code minEpoch}. */
  boolean hasMatcherEnded(long minEpoch) {
    return lastMatcherEpoch >= minEpoch && !openProducersByEpoch.containsKey(lastMatcherEpoch);
  }

  long getLastMatcherEpoch() {
    return lastMatcherEpoch;
  }

  /**
   * Returns whether the last matcher epoch ended only to decide a write. A live instance then opens
   * the next.
   */
  boolean mayMatcherReopen() {
    return matcherMayReopen;
  }

  /** Returns the reports from {@code firstNumber} on, which must not be in the stream yet. */
  Collection<ExecutionReport> getPendingReports(long firstNumber) {
    return pendingReportsByNumber.tailMap(firstNumber).values();
  }

  /** Returns the number of reports that have been read back from the stream. */
  long getCommittedReportCount() {
    return reportCount - pendingReportsByNumber.size();
  }

  private void writeState(DataOutput output) throws IOException {
    output.writeInt(SNAPSHOT_VERSION);
    output.writeLong(lastEventId);
    output.writeLong(lastMatcherEpoch);
    output.writeBoolean(matcherMayReopen);
    output.writeInt(openProducersByEpoch.size());
    for (Map.Entry<Long, String> producer : openProducersByEpoch.entrySet()) {
      output.writeLong(producer.getKey());
      output.writeUTF(producer.getValue());
    }
    output.writeLong(getCommittedReportCount());
    output.writeInt(pendingReportsByNumber.size());
    for (ExecutionReport report : pendingReportsByNumber.values()) {
      MessageCodec.writeMessage(report, output);
    }
    book.writeState(output);
  }

  private void readState(DataInput input) throws IOException {
    int version = input.readInt();
    if (version != SNAPSHOT_VERSION) {
      throw new IOException("format version=%d is not %d".formatted(version, SNAPSHOT_VERSION));
    }
    lastEventId = input.readLong();
    lastMatcherEpoch = input.readLong();
    matcherMayReopen = input.readBoolean();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      openProducersByEpoch.put(input.readLong(), input.readUTF());
    }
    reportCount = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      addReport((ExecutionReport) MessageCodec.readMessage(input));
    }
    book.readState(input);
  }

  private void addReport(ExecutionReport report) {
    pendingReportsByNumber.put(reportCount++, report);
  }

  private void removeReport(long offset, ExecutionReport report) {
    Map.Entry<Long, ExecutionReport> expected = pendingReportsByNumber.pollFirstEntry();
    if (expected == null || !expected.getValue().equals(report)) {
      throw new IllegalStateException(
          "the matchers disagree at offset=%d: expected %s, but found %s"
              .formatted(offset, expected, report));
    }
  }
}
