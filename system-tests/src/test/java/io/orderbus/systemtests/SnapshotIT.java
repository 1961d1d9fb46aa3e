package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.SnapshotStore;
import io.orderbus.client.StreamReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The blocking API and the commands, on one cluster of real processes. */
class SnapshotIT {
  private static final String MATCHER = "matcher";
  private static final byte[] CONTENT = new byte[(80 << 20) + 13];

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OrderbusClient client;
  private static SnapshotStore snapshots;

  @BeforeAll
  static void startCluster() throws IOException {
    new SplittableRandom(1).nextBytes(CONTENT);
    cluster = LocalCluster.start(directory.resolve("cluster"));
    client = cluster.createClientBuilder().zone("a").build();
    snapshots = client.getSnapshotStore();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void transfersContinueAfterTheirBrokerIsKilled() throws IOException {
    snapshots.storeSnapshot(
        openProducer("killed"),
        0,
        output -> {
          output.write(CONTENT, 0, 20 << 20);
          cluster.killNodes("broker-a");
          output.write(CONTENT, 20 << 20, CONTENT.length - (20 << 20));
        });
    cluster.killAllNodes();
    cluster.restartStoppedNodes();

    var loaded = new ByteArrayOutputStream();
    try (SnapshotReader input = snapshots.openSnapshot("killed", MATCHER).orElseThrow()) {
      loaded.write(input.readNBytes(5 << 20));
      cluster.killNodes("broker-a");
      input.transferTo(loaded);
    }

    cluster.restartStoppedNodes();
    assertThat(Arrays.mismatch(loaded.toByteArray(), CONTENT)).isEqualTo(-1);
  }

  @Test
  void failedContentWriterCommitsNothing() throws IOException {
    Producer producer = openProducer("failed");
    SnapshotInfo stored = snapshots.storeSnapshot(producer, 0, output -> output.write(1));
    var failure = new IOException("the book is locked");

    assertThatThrownBy(
            () ->
                snapshots.storeSnapshot(
                    producer,
                    0,
                    output -> {
                      output.write(CONTENT, 0, 3 << 20);
                      throw failure;
                    }))
        .isSameAs(failure);
    assertThatThrownBy(
            () ->
                snapshots.storeSnapshot(
                    producer,
                    0,
                    output -> {
                      output.write(CONTENT, 0, 3 << 20);
                      client.openProducer("failed", MATCHER);
                    }))
        .hasMessageContaining("producer matcher is fenced");

    assertThat(snapshots.listSnapshots("failed")).containsExactly(stored);
  }

  @Test
  void commandsStoreListLoadAndDeleteASnapshot() throws IOException {
    client.getAdmin().createStream("commands");
    Path source = Files.write(directory.resolve("source"), CONTENT);
    Path destination = directory.resolve("destination");

    runSnapshotCommand("store", "commands", source.toString(), "--offset=0").assertSuccess();
    assertThat(cluster.runCommand("snapshot", "list", "commands").assertSuccess().stdout())
        .contains(MATCHER, Integer.toString(CONTENT.length));
    assertThat(runSnapshotCommand("delete", "commands").exitCode()).isEqualTo(2);
    assertThat(
            runSnapshotCommand("load", "commands", destination.toString(), "--json")
                .assertSuccess()
                .stdout())
        .contains("\"offset\":0");
    runSnapshotCommand("delete", "commands", "--force").assertSuccess();
    assertThat(runSnapshotCommand("load", "commands", destination.toString()).exitCode())
        .isEqualTo(14);

    assertThat(Files.mismatch(source, destination)).isEqualTo(-1);
  }

  @Test
  void invalidStoreCommandFencesNoProducer() throws IOException {
    Producer producer = openProducer("invalid");
    Path source = Files.write(directory.resolve("small"), new byte[1]);

    assertThat(runSnapshotCommand("store", "invalid", source.toString(), "--offset=1").stderr())
        .contains("end_offset=0");
    assertThat(runSnapshotCommand("store", "invalid", directory.toString(), "--offset=0").stderr())
        .contains("is not a readable file");

    assertThat(producer.appendRecordAsync(new byte[1]).join())
        .isEqualTo(new AppendResult.Committed(0));
  }

  @Test
  void storeCommandAboveTheNameLimitFencesNoProducer() throws IOException {
    Producer producer = openProducer("full");
    for (int index = 0; index < 4; index++) {
      snapshots.storeSnapshot(
          client.openProducer("full", "risk-" + index), 0, output -> output.write(1));
    }
    Path source = Files.write(directory.resolve("fifth"), new byte[1]);

    assertThat(runSnapshotCommand("store", "full", source.toString(), "--offset=0").exitCode())
        .isEqualTo(15);

    assertThat(producer.appendRecordAsync(new byte[1]).join())
        .isEqualTo(new AppendResult.Committed(0));
  }

  @Test
  void killedStoreCommandLeavesNoEpochOpen() {
    client.getAdmin().createStream("interrupted");
    try (StreamReader reader =
        client.openReader("interrupted", ReaderOptions.fromEnd().withProducerEvents())) {
      Process store =
          cluster
              .startCommand(
                  "snapshot",
                  "store",
                  "interrupted",
                  "/dev/stdin",
                  "--offset=0",
                  "--producer=" + MATCHER)
              .process();
      try {
        assertThat(pollEventTypes(reader)).containsExactly(ProducerEvent.Type.OPENED);
      } finally {
        // Process.destroyForcibly also closes the input, which could complete the store.
        store.toHandle().destroyForcibly();
      }

      assertThat(pollEventTypes(reader)).containsExactly(ProducerEvent.Type.SESSION_TIMEOUT);
    }
  }

  /** Returns the next event's type, or nothing after a timeout. */
  private static List<ProducerEvent.Type> pollEventTypes(StreamReader reader) {
    List<ProducerEvent.Type> types = new ArrayList<>();
    RecordHandler handler =
        new RecordHandler() {
          @Override
          public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {}

          @Override
          public void handleProducerEvent(ProducerEvent event) {
            types.add(event.type());
          }
        };
    reader.pollRecords(handler, 1, Duration.ofSeconds(60));
    return types;
  }

  private static Producer openProducer(String streamName) {
    client.getAdmin().createStream(streamName);
    return client.openProducer(streamName, MATCHER);
  }

  private static Launcher.Result runSnapshotCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("snapshot");
    command.add("--producer=" + MATCHER);
    return cluster.runCommand(command.toArray(String[]::new));
  }
}
