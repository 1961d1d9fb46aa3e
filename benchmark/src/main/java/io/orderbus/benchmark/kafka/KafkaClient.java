package io.orderbus.benchmark.kafka;

import io.orderbus.benchmark.PeerClient;
import io.orderbus.benchmark.Threads;
import io.orderbus.rig.bus.AnswerListener;
import io.orderbus.rig.bus.BusProducer;
import io.orderbus.rig.bus.BusReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent Kafka producer for all streams, and one consumer per reader. Without transactions
 * a partition has no control records, so its offsets are gapless. Thread-safe.
 */
final class KafkaClient implements PeerClient {
  // One batch must hold all that a producer appends during one acknowledgement latency.
  private static final int ORDER_BATCH_BYTES = 1 << 20;
  private static final int MATCHER_BATCH_BYTES = 12 << 20;

  private static final Map<String, Object> COMMON_SETTINGS =
      Map.of(
          "request.timeout.ms",
          1000,
          "retry.backoff.ms",
          20,
          "retry.backoff.max.ms",
          100,
          "send.buffer.bytes",
          4 << 20,
          "receive.buffer.bytes",
          4 << 20,
          "enable.metrics.push",
          false);

  // The leader syncs once per request, so one large request in flight beats several small ones.
  private static final Map<String, Object> PRODUCER_SETTINGS =
      Map.of(
          "acks",
          "all",
          "enable.idempotence",
          true,
          "linger.ms",
          0,
          "max.in.flight.requests.per.connection",
          1,
          "max.request.size",
          16 << 20,
          "buffer.memory",
          1 << 30,
          "delivery.timeout.ms",
          Integer.MAX_VALUE);

  private static final Map<String, Object> CONSUMER_SETTINGS =
      Map.of(
          "auto.offset.reset",
          "none",
          "fetch.max.wait.ms",
          100,
          "max.partition.fetch.bytes",
          32 << 20,
          "max.poll.records",
          50_000);

  private final String bootstrap;
  private @Nullable Producer<byte[], byte[]> producer;

  KafkaClient(String bootstrap) {
    this.bootstrap = bootstrap;
  }

  @Override
  public CompletableFuture<BusProducer> openProducer(
      String streamName, String producerName, AnswerListener listener) {
    int batchBytes = producerName.equals("matcher") ? MATCHER_BATCH_BYTES : ORDER_BATCH_BYTES;
    return Threads.callAsync(
        () -> new TopicProducer(getProducer(batchBytes), streamName, listener));
  }

  @Override
  public CompletableFuture<BusReader> openReader(String streamName, long fromOffset) {
    return Threads.callAsync(
        () -> TopicReader.start(createConsumer(), new TopicPartition(streamName, 0), fromOffset));
  }

  @Override
  public CompletableFuture<Long> getEndOffset(String streamName) {
    TopicPartition partition = new TopicPartition(streamName, 0);
    return Threads.callAsync(
        () -> {
          try (var consumer = createConsumer()) {
            return consumer.endOffsets(List.of(partition)).values().iterator().next();
          }
        });
  }

  @Override
  public synchronized void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }

  private synchronized Producer<byte[], byte[]> getProducer(int batchBytes) {
    if (producer == null) {
      ByteArraySerializer serializer = new ByteArraySerializer();
      Map<String, Object> settings = mergeSettings(PRODUCER_SETTINGS);
      settings.put("batch.size", batchBytes);
      producer = new KafkaProducer<>(settings, serializer, serializer);
    }
    return producer;
  }

  private Consumer<ByteBuffer, ByteBuffer> createConsumer() {
    ByteBufferDeserializer deserializer = new ByteBufferDeserializer();
    return new KafkaConsumer<>(mergeSettings(CONSUMER_SETTINGS), deserializer, deserializer);
  }

  private Map<String, Object> mergeSettings(Map<String, Object> settings) {
    Map<String, Object> merged = new HashMap<>(COMMON_SETTINGS);
    merged.putAll(settings);
    merged.put("bootstrap.servers", bootstrap);
    return merged;
  }
}
