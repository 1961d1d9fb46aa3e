package io.orderbus.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.cli.client.RecordPublisher.Report;
import io.orderbus.cli.client.RecordPublisher.UnknownRange;
import io.orderbus.client.AppendResult;
import io.orderbus.client.AppendResult.Committed;
import io.orderbus.client.AppendResult.Outcome;
import io.orderbus.client.AppendResult.Rejected;
import io.orderbus.client.AppendResult.Unknown;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test publishes three batches of two lines. */
class RecordPublisherTest {
  private static final Rejected BEHIND_FAILURE = new Rejected(RejectReason.EARLIER_WRITE_FAILED);

  @Test
  void reportsTheFirstRejectedLine() {
    assertThat(
            publishBatches(new Committed(10), new Rejected(RejectReason.NO_SPACE), BEHIND_FAILURE))
        .isEqualTo(new Report(2, 10L, 11L, List.of(), "line 3 was rejected: NO_SPACE", 3));
  }

  @Test
  void exitsWith8IfTheRightToAppendIsRevoked() {
    Rejected denied = new Rejected(RejectReason.PERMISSION_DENIED);

    assertThat(publishBatches(new Committed(10), denied, denied))
        .isEqualTo(new Report(2, 10L, 11L, List.of(), "line 3 was rejected: PERMISSION_DENIED", 8));
  }

  @Test
  void reportsTheIdsOfUnknownBatches() {
    Report report = publishBatches(new Committed(10), createUnknown(3, null), BEHIND_FAILURE);

    assertThat(report.committedRecordCount()).isEqualTo(2);
    assertThat(report.unknown()).containsExactly(new UnknownRange(3, 4, 1, 9, 3));
    assertThat(report.exitCode()).isEqualTo(4);
  }

  @Test
  void keepsAnUnknownOutcomeAfterAnAuthenticationFailure() {
    Report report =
        publishBatches(new Committed(10), createUnknown(3, null), BEHIND_FAILURE)
            .withAuthenticationFailure("authentication failed");

    assertThat(report.error()).endsWith("; authentication failed");
    assertThat(report.unknown()).containsExactly(new UnknownRange(3, 4, 1, 9, 3));
    assertThat(report.exitCode()).isEqualTo(4);
  }

  @Test
  void usesOutcomesThatResolvedBeforeTheClose() {
    Unknown rejected = createUnknown(3, new Rejected(RejectReason.EPOCH_ENDED));
    assertThat(publishBatches(createUnknown(1, new Committed(10)), rejected, BEHIND_FAILURE))
        .isEqualTo(new Report(2, 10L, 11L, List.of(), "line 3 was rejected: EPOCH_ENDED", 3));

    assertThat(
            publishBatches(
                new Committed(10), new Committed(20), createUnknown(5, new Committed(30))))
        .isEqualTo(new Report(6, 10L, 31L, List.of(), null, 0));
  }

  @Test
  void countsTheSkippedLinesOfJson() {
    String record = "{\"payload_base64\":\"\"}\n";
    String input = "\n" + record + "{\"event\":\"closed\",\"event_id\":4}\n" + record + record;
    var producer = new ScriptedProducer(List.of(new Committed(10), createUnknown(2, null)));
    producer.answersAtOnce = true;

    Report report =
        new RecordPublisher(
                producer,
                new JsonRecordReader(
                    new ByteArrayInputStream(input.getBytes(StandardCharsets.US_ASCII))),
                null)
            .publishRecords();

    assertThat(report.committedRecordCount()).isEqualTo(3);
    assertThat(report.firstOffset()).isEqualTo(10);
    assertThat(report.unknown()).containsExactly(new UnknownRange(4, 5, 1, 9, 2));
  }

  @Test
  @Timeout(30)
  void reportsAFailureWhileTheInputStaysOpen() throws IOException {
    var producer = new ScriptedProducer(List.of(new Rejected(RejectReason.FENCED)));
    producer.answersAtOnce = true;
    try (var pipe = new PipedOutputStream()) {
      var source = new LineReader(new PipedInputStream(pipe), 100);
      pipe.write('\n');

      assertThat(new RecordPublisher(producer, source, null).publishRecords().error())
          .isEqualTo("line 1 was rejected: FENCED");
    }
  }

  private static Unknown createUnknown(long sequence, Outcome outcome) {
    return new Unknown(
        new WriteId("orders", 1, "p", 9, sequence),
        outcome == null ? new CompletableFuture<>() : CompletableFuture.completedFuture(outcome));
  }

  private static Report publishBatches(AppendResult... results) {
    List<ByteArrayInputStream> reads =
        Stream.of(results)
            .map(_ -> new ByteArrayInputStream("a\nb\n".getBytes(StandardCharsets.US_ASCII)))
            .toList();
    return new RecordPublisher(
            new ScriptedProducer(List.of(results)),
            new LineReader(new SequenceInputStream(Collections.enumeration(reads)), 100),
            null)
        .publishRecords();
  }

  /**
   * By default, gives its results only when it is closed, so a publisher that does not pipeline
   * hangs.
   */
  private static final class ScriptedProducer implements Producer {
    private final List<AppendResult> results;
    private final List<CompletableFuture<AppendResult>> futures = new ArrayList<>();
    private boolean isHaltingEnabled;
    private boolean answersAtOnce;

    ScriptedProducer(List<AppendResult> results) {
      this.results = results;
    }

    @Override
    public void enableHalting() {
      isHaltingEnabled = true;
    }

    @Override
    public CompletableFuture<AppendResult> appendBatchAsync(RecordBatch batch) {
      assertThat(isHaltingEnabled).isTrue();
      futures.add(new CompletableFuture<>());
      if (answersAtOnce) {
        futures.getLast().complete(results.get(futures.size() - 1));
      }
      return futures.getLast();
    }

    @Override
    public void close() {
      for (int i = 0; i < futures.size(); i++) {
        futures.get(i).complete(results.get(i));
      }
    }

    @Override
    public ProducerPosition getInitialPosition() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int getStreamId() {
      return 1;
    }

    @Override
    public State getState() {
      throw new UnsupportedOperationException();
    }

    @Override
    public AppendStatus tryAppendRecord(long tag, ByteBuffer payload, long correlationId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public AppendStatus tryAppendBatch(RecordBatch batch, long correlationId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<AppendResult> appendRecordAsync(long tag, ByteBuffer payload) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Optional<ProducerPosition> tryResume() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> closeAsync() {
      throw new UnsupportedOperationException();
    }
  }
}
