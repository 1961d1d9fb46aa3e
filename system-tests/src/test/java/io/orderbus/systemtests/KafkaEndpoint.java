package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A process of {@code ./orderbus kafka}, and Kafka clients for it. Closing it kills the process.
 */
final class KafkaEndpoint implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Launcher.Execution execution;

  /** Waits until it listens on {@code port}. */
  KafkaEndpoint(int port, String... arguments) {
    this(/* javaOptions= */ "", port, arguments);
  }

  KafkaEndpoint(String javaOptions, int port, String... arguments) {
    execution =
        Launcher.startCommand(
            Map.of("ORDERBUS_JAVA_OPTS", "-XX:TieredStopAtLevel=1 " + javaOptions),
            Stream.concat(Stream.of("kafka", "--listen=127.0.0.1:" + port), Stream.of(arguments))
                .toArray(String[]::new));
    await()
        .atMost(TIMEOUT)
        .until(() -> readLog().contains("started: ") || !execution.process().isAlive());
    assertThat(execution.process().isAlive()).as("the endpoint runs: %s", readLog()).isTrue();
  }

  static KafkaProducer<String, String> createProducer(
      String bootstrap, Map<String, Object> settings) {
    return new KafkaProducer<>(
        addBootstrap(bootstrap, settings), new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(
      String bootstrap, Map<String, Object> settings) {
    return new KafkaConsumer<>(
        addBootstrap(bootstrap, settings), new StringDeserializer(), new StringDeserializer());
  }

  /** Polls until at least {@code recordCount} records have arrived. */
  static List<ConsumerRecord<String, String>> pollRecords(
      KafkaConsumer<String, String> consumer, int recordCount) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              consumer.poll(Duration.ofMillis(100)).forEach(records::add);
              return records.size() >= recordCount;
            });
    return records;
  }

  String readLog() {
    try {
      return Files.readString(execution.stderrFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    execution.process().destroyForcibly().onExit().join();
  }

  private static Map<String, Object> addBootstrap(String bootstrap, Map<String, Object> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", bootstrap);
    return config;
  }
}
