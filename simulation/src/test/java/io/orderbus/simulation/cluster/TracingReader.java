package io.orderbus.simulation.cluster;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.simulation.history.ReadTrace;
import io.orderbus.simulation.history.StreamHistory;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A reader with any options, which polls on a timer. The final check verifies its trace. */
public final class TracingReader extends PollingReader implements RecordHandler {
  private final SimulatedCluster cluster;
  private final boolean hasEvents;
  private final StreamHistory stream;
  private final ReadTrace trace;
  private long lastEventId;

  TracingReader(ClientHost host, StreamHistory stream, ReaderOptions options) {
    super(host.getEventLoop());
    this.stream = stream;
    this.cluster = host.cluster;
    this.hasEvents = options.hasProducerEvents();
    this.trace = stream.addTrace(options);
    host.retryRequest(
        () ->
            host.getClient()
                .openReaderAsync(stream.getStreamName(), options)
                .exceptionallyCompose(ClientHost::replaceExpiryWithNull),
        this::handleOpen);
    pollWithoutLimit();
    host.cluster.addTracingReader(this);
  }

  public ReadTrace getTrace() {
    return trace;
  }

  /** Returns null until the open has completed. */
  public StreamReader getReader() {
    return reader;
  }

  /** Returns whether this reader reports that it is caught up, and is past every known record. */
  public boolean isCaughtUp() {
    return reader != null
        && reader.getState() == StreamReader.State.CAUGHT_UP
        && reader.getNextOffset() >= stream.getKnownEndOffset();
  }

  boolean hasAllKnownEvents() {
    return stream.isLastEvent(lastEventId);
  }

  /** Takes at most {@code maxRecordCount} records and events per {@code interval} from now on. */
  public TracingReader setPollRate(Duration interval, int maxRecordCount) {
    schedulePolls(interval, maxRecordCount);
    return this;
  }

  @Override
  public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
    stream.recordRead(offset, payload);
    stream.recordAttributes(
        offset, timestampMicros, reader.getCurrentTag(), reader.getCurrentProducerEpoch());
    trace.recordRead(
        offset, timestampMicros, reader.getCurrentTag(), reader.getCurrentProducerEpoch());
  }

  @Override
  public void handleProducerEvent(ProducerEvent event) {
    lastEventId = event.eventId();
    stream.recordEvent(event);
    trace.recordEvent(event);
  }

  @Override
  public String toString() {
    return trace + " of " + stream.getStreamName();
  }

  /** Closes this reader if what it needs next has expired. */
  @Override
  void pollRecords(int maxRecordCount) {
    try {
      reader.pollRecords(this, maxRecordCount);
    } catch (OrderbusException e) {
      LogPosition start = cluster.getMetadata(stream).getRetainedStart();
      long maxOffset = hasEvents && start.index() > 1 ? start.offset() : start.offset() - 1;
      if (e.getCode() != OrderbusException.Code.EXPIRED || reader.getNextOffset() > maxOffset) {
        throw e;
      }
      trace.recordExpiry();
      close();
    }
    trace.recordPosition(reader.getNextOffset());
  }

  private void handleOpen(StreamReader opened) {
    if (opened == null) {
      trace.recordExpiredOpen();
      close();
      return;
    }
    trace.recordPosition(opened.getNextOffset());
    setReader(opened);
  }
}
