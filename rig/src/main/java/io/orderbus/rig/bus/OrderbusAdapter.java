package io.orderbus.rig.bus;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendResult;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.ClientBuilder;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RejectReason;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.rig.workload.Zone;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Drives orderbus through its public client API, with the default settings and a warm-up. */
final class OrderbusAdapter implements BusClient {
  private final OrderbusClient client;
  private final Map<String, Integer> streamIdsByName = new ConcurrentHashMap<>();

  OrderbusAdapter(ClientSettings settings, Zone zone) {
    client = enableWarmUp(settings.createBuilder()).zone(zone.toString()).build();
  }

  /** As a venue would. Like the servers, it does without on a small machine. */
  private static ClientBuilder enableWarmUp(ClientBuilder builder) {
    try {
      return builder.warmUp(Runtime.getRuntime().availableProcessors() > 4);
    } catch (NoSuchMethodError _) {
      return builder; // ORDERBUS_PRODUCT_HOME names a release that has no warm-up.
    }
  }

  @Override
  public CompletableFuture<BusProducer> openProducer(
      String streamName, String producerName, AnswerListener listener) {
    return client
        .openProducerAsync(streamName, producerName, new ListenerAdapter(listener))
        .thenApply(
            producer -> {
              streamIdsByName.put(streamName, producer.getStreamId());
              return new ProducerAdapter(producer, new RecordBatch());
            });
  }

  @Override
  public CompletableFuture<BusReader> openReader(String streamName, long fromOffset) {
    return client.openReaderAsync(streamName, fromOffset).thenApply(ReaderAdapter::new);
  }

  @Override
  public CompletableFuture<Long> getEndOffset(String streamName) {
    return client.getEndOffsetAsync(streamName);
  }

  @Override
  public CompletableFuture<OptionalLong> queryOutcome(
      String streamName, String producerName, long writeId) {
    return getStreamId(streamName)
        .thenApply(
            streamId ->
                new WriteId(
                    streamName, streamId, producerName, writeId >>> Integer.SIZE, (int) writeId))
        .thenCompose(client::getAppendOutcomeAsync)
        .thenApply(
            outcome ->
                switch (outcome) {
                  case AppendResult.Committed committed -> OptionalLong.of(committed.offset());
                  case AppendResult.Rejected _ -> OptionalLong.empty();
                });
  }

  @Override
  public void close() {
    client.close();
  }

  /** A workload deletes no stream, so a name has one id. */
  private CompletableFuture<Integer> getStreamId(String streamName) {
    Integer knownId = streamIdsByName.get(streamName);
    return knownId != null
        ? CompletableFuture.completedFuture(knownId)
        : client
            .getAdmin()
            .describeStreamAsync(streamName)
            .thenApply(
                stream -> streamIdsByName.computeIfAbsent(streamName, _ -> stream.streamId()));
  }

  private record ListenerAdapter(AnswerListener listener) implements AppendListener {
    @Override
    public void handleCommitted(long correlationId, long offset) {
      listener.handleCommitted(correlationId, offset);
    }

    @Override
    public void handleRejected(long correlationId, RejectReason reason) {
      listener.handleRefused(correlationId);
    }

    @Override
    public void handleUnknown(long correlationId, WriteId writeId) {
      listener.handleUnknown(correlationId);
    }

    @Override
    public void handleTransmit(long correlationId, long producerEpoch, long sequence) {
      // Both start near 0 in a run's new streams, so 31 bits each are enough.
      long writeId =
          (long) Math.toIntExact(producerEpoch) << Integer.SIZE | Math.toIntExact(sequence);
      listener.handleTransmit(correlationId, writeId);
    }
  }

  private record ProducerAdapter(Producer producer, RecordBatch batch) implements BusProducer {
    @Override
    public boolean tryAppendRecord(ByteBuffer payload, long correlationId) {
      return producer.tryAppendRecord(payload, correlationId) == AppendStatus.ACCEPTED;
    }

    @Override
    public void addBatchRecord(ByteBuffer payload) {
      batch.addRecord(payload);
    }

    @Override
    public boolean tryAppendBatch(long cursor, long correlationId) {
      AppendStatus status = producer.tryAppendBatch(batch.setCursor(cursor), correlationId);
      batch.clear();
      return status == AppendStatus.ACCEPTED;
    }

    @Override
    public long getInitialCursor() {
      return producer.getInitialPosition().cursor().orElse(0);
    }

    @Override
    public OptionalLong tryResume() {
      return producer
          .tryResume()
          .map(position -> OptionalLong.of(position.cursor().orElse(0)))
          .orElse(OptionalLong.empty());
    }

    @Override
    public boolean isFenced() {
      return producer.getState() == Producer.State.FENCED;
    }

    @Override
    public void close() {
      producer.closeAsync();
    }
  }

  private record ReaderAdapter(StreamReader reader) implements BusReader {
    @Override
    public int pollRecords(Handler handler, int maxRecordCount) {
      return reader.pollRecords(
          (offset, _, payload) -> handler.handleRecord(offset, payload), maxRecordCount);
    }
  }
}
