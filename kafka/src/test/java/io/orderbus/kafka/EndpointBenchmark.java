package io.orderbus.kafka;

import io.orderbus.client.ClientBuilder;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import io.orderbus.server.process.Logging;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Compares a Kafka consumer with a native reader, at the tail and in a replay, and checks every
 * record. Arguments: the brokers, the endpoint, and with TLS a directory of credentials.
 */
public final class EndpointBenchmark {
  private static final int RECORDS_PER_SECOND = 200_000;
  private static final int WARM_UP_RECORD_COUNT = 10 * RECORDS_PER_SECOND;
  private static final int RECORD_COUNT = 40 * RECORDS_PER_SECOND;
  private static final int RECORD_BYTES = 200;
  private static final long INTERVAL_NANOS = 1_000_000_000L / RECORDS_PER_SECOND;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final String stream = "benchmark-" + System.currentTimeMillis();
  private final ClientBuilder builder;
  private final Map<String, Object> settings = new HashMap<>();
  private volatile long startNanos;

  private EndpointBenchmark(String[] arguments) throws IOException {
    builder = OrderbusClient.builder().bootstrap(arguments[0]).writeTimeout(Duration.ofSeconds(30));
    settings.put("bootstrap.servers", arguments[1]);
    settings.put("auto.offset.reset", "earliest");
    if (arguments.length > 2) {
      Path credentials = Path.of(arguments[2]);
      builder.credentials(credentials);
      settings.put("security.protocol", "SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", credentials.resolve("ca.crt").toString());
      settings.put("ssl.keystore.type", "PEM");
      settings.put("ssl.keystore.key", Files.readString(credentials.resolve("tls.key")));
      settings.put(
          "ssl.keystore.certificate.chain", Files.readString(credentials.resolve("tls.crt")));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Logging.configure();
    new EndpointBenchmark(arguments).runPhases();
  }

  private void runPhases() throws Exception {
    try (OrderbusClient client = builder.build();
        var executor = Executors.newCachedThreadPool()) {
      client.getAdmin().createStream(stream);
      Future<long[]> nativeTimes = executor.submit(this::readNatively);
      Future<long[]> kafkaTimes = executor.submit(this::readThroughEndpoint);
      appendRecords(client);
      printLatency("native", nativeTimes.get());
      printLatency("Kafka", kafkaTimes.get());
    }
    printReplayRate("native", this::readNatively);
    printReplayRate("Kafka", this::readThroughEndpoint);
  }

  private void appendRecords(OrderbusClient client) {
    try (Producer producer = client.openProducer(stream, "gateway")) {
      ByteBuffer payload = ByteBuffer.allocate(RECORD_BYTES);
      var random = new Random();
      startNanos = System.nanoTime();
      for (int index = 0; index < RECORD_COUNT; index++) {
        LockSupport.parkNanos(startNanos + index * INTERVAL_NANOS - System.nanoTime());
        random.nextBytes(payload.array());
        producer.appendRecordAsync(
            payload.putInt(0, index).putInt(RECORD_BYTES - Integer.BYTES, ~index));
      }
    }
  }

  /** Returns when each record arrived. */
  private long[] readNatively() {
    long[] arrivalNanos = new long[RECORD_COUNT];
    try (OrderbusClient client = builder.build();
        StreamReader reader = client.openReader(stream, 0)) {
      while (reader.getNextOffset() < RECORD_COUNT) {
        reader.pollRecords(
            (offset, _, payload) -> recordArrival(arrivalNanos, offset, payload),
            1000,
            POLL_TIMEOUT);
      }
    }
    return arrivalNanos;
  }

  private long[] readThroughEndpoint() {
    long[] arrivalNanos = new long[RECORD_COUNT];
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      consumer.assign(List.of(new TopicPartition(stream, 0)));
      for (long expectedOffset = 0; expectedOffset < RECORD_COUNT; ) {
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(POLL_TIMEOUT)) {
          recordArrival(arrivalNanos, expectedOffset++, record.value());
        }
      }
    }
    return arrivalNanos;
  }

  private static void recordArrival(long[] arrivalNanos, long offset, ByteBuffer payload) {
    if (payload.remaining() != RECORD_BYTES
        || payload.getInt(payload.position()) != offset
        || payload.getInt(payload.limit() - Integer.BYTES) != ~offset) {
      throw new IllegalStateException("wrong record at offset " + offset);
    }
    arrivalNanos[(int) offset] = System.nanoTime();
  }

  private void printLatency(String reader, long[] arrivalNanos) {
    long[] sortedNanos =
        IntStream.range(WARM_UP_RECORD_COUNT, RECORD_COUNT)
            .mapToLong(index -> arrivalNanos[index] - startNanos - index * INTERVAL_NANOS)
            .sorted()
            .toArray();
    System.out.printf(
        "%s tail: p50 %.1f ms, p99 %.1f ms%n",
        reader,
        sortedNanos[sortedNanos.length / 2] / 1e6,
        sortedNanos[sortedNanos.length / 100 * 99] / 1e6);
  }

  private static void printReplayRate(String reader, Supplier<long[]> replay) {
    long beginNanos = System.nanoTime();
    long endNanos = replay.get()[RECORD_COUNT - 1];
    System.out.printf(
        "%s replay: %.0f records/s%n", reader, RECORD_COUNT * 1e9 / (endNanos - beginNanos));
  }
}
