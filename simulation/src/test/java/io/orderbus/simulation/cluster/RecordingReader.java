package io.orderbus.simulation.cluster;

import io.orderbus.client.OrderbusException;
import io.orderbus.simulation.history.StreamHistory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/** A reader that polls on a timer, and checks each record against the stream's history. */
public final class RecordingReader extends PollingReader {
  private final ClientHost host;
  private final StreamHistory stream;
  private long nextOffset;
  private long lastTimestampMicros = Long.MIN_VALUE;
  private boolean failureExpected;
  private OrderbusException failure;

  RecordingReader(ClientHost host, StreamHistory stream, long fromOffset) {
    super(host.getEventLoop());
    this.host = host;
    this.stream = stream;
    this.nextOffset = fromOffset;
    openReader();
    pollWithoutLimit();
    host.cluster.addReader(this);
  }

  public StreamHistory getStream() {
    return stream;
  }

  /** Returns the error that ended this reader after {@link #expectFailure}. */
  public Optional<OrderbusException> findFailure() {
    return Optional.ofNullable(failure);
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns whether this reader has every record that any client knows of. */
  public boolean isAtEnd() {
    return nextOffset >= stream.getKnownEndOffset();
  }

  /** Takes at most {@code maxRecordCount} records per {@code interval} from now on. */
  public RecordingReader setPollRate(Duration interval, int maxRecordCount) {
    schedulePolls(interval, maxRecordCount);
    return this;
  }

  @Override
  public String toString() {
    return "reader of %s on %s at offset=%d of %d"
        .formatted(stream.getStreamName(), host, nextOffset, stream.getKnownEndOffset());
  }

  /** Makes an error close this reader instead of failing the run. */
  public void expectFailure() {
    failureExpected = true;
  }

  private void openReader() {
    host.retryRequest(
        () -> host.getClient().openReaderAsync(stream.getStreamName(), nextOffset),
        this::setReader);
  }

  /** Continues at the first retained offset if its next record has expired. */
  @Override
  void pollRecords(int maxRecordCount) {
    try {
      reader.pollRecords(this::handleRecord, maxRecordCount);
    } catch (OrderbusException e) {
      if (failureExpected) {
        failure = e;
        close();
        return;
      }
      long startOffset = host.cluster.getMetadata(stream).getRetainedStart().offset();
      if (e.getCode() != OrderbusException.Code.EXPIRED || nextOffset >= startOffset) {
        throw e;
      }
      reader.close();
      reader = null;
      nextOffset = startOffset;
      openReader();
    }
  }

  private void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
    host.cluster
        .getViolations()
        .check(
            offset == nextOffset && timestampMicros >= lastTimestampMicros,
            () ->
                "%s got offset=%d, timestampMicros=%d after %d"
                    .formatted(this, offset, timestampMicros, lastTimestampMicros));
    nextOffset++;
    lastTimestampMicros = timestampMicros;
    stream.recordRead(offset, payload);
  }
}
