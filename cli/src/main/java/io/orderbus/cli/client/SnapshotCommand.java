package io.orderbus.cli.client;

import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.SnapshotStore;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "snapshot",
    description = "Store, load, list and delete applications' snapshots.",
    footer = "%nExample:%n  ./orderbus snapshot list orders --local /tmp/bus")
public final class SnapshotCommand {
  record Row(
      String producer, long snapshotId, long offset, long sizeBytes, String crc32c, String time) {
    static Row of(SnapshotInfo snapshot) {
      return new Row(
          snapshot.producerName(),
          snapshot.snapshotId(),
          snapshot.offset(),
          snapshot.sizeBytes(),
          "%08x".formatted(snapshot.checksum()),
          snapshot.timestamp().toString());
    }
  }

  record Deleted(String name, String producer) {}

  /** Standbys take an open epoch for a live instance, so it must end if this process is killed. */
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(5);

  @Command(
      name = "store",
      description = "Replace a producer's snapshot with the content of a file.",
      footer = {
        "%nExample:",
        "  ./orderbus snapshot store orders book.bin --producer matcher --offset 3 \\",
        "      --local /tmp/bus"
      })
  void storeSnapshot(
      @Parameters(index = "0", paramLabel = "NAME", description = "The stream.") String streamName,
      @Parameters(index = "1", paramLabel = "FILE", description = "The content, of up to 16 GiB.")
          Path file,
      @Option(
              names = "--producer",
              paramLabel = "ID",
              required = true,
              description = "The producer's name. Any other process that uses it is fenced.")
          String producerName,
      @Option(
              names = "--offset",
              paramLabel = "N",
              required = true,
              description = "The snapshot covers the records below this offset.")
          long offset,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    // Invalid arguments must not fence a running producer.
    if (Files.isDirectory(file) || !Files.isReadable(file)) {
      throw new CommandException(ExitCode.INVALID_INPUT, file + " is not a readable file");
    }
    if (Files.size(file) > SnapshotStore.MAX_SNAPSHOT_BYTES) {
      throw new CommandException(
          ExitCode.LIMIT_EXCEEDED,
          "%s exceeds a snapshot's limit of %d bytes"
              .formatted(file, SnapshotStore.MAX_SNAPSHOT_BYTES));
    }
    try (InputStream content = Files.newInputStream(file);
        OrderbusClient client = cluster.createClient()) {
      long endOffset = client.getEndOffset(streamName);
      if (offset < 0 || offset > endOffset) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            "--offset %d must be from 0 to the stream's end_offset=%d"
                .formatted(offset, endOffset));
      }
      client.getSnapshotStore().checkSnapshot(streamName, producerName, offset);
      Producer producer =
          client.openProducer(
              streamName,
              producerName,
              ProducerOptions.DEFAULT.withSessionTimeout(SESSION_TIMEOUT));
      output.printFields(
          Row.of(client.getSnapshotStore().storeSnapshot(producer, offset, content::transferTo)));
    }
  }

  @Command(
      name = "load",
      description = "Write a producer's snapshot to a file, and show its offset.",
      footer =
          "%nExample:%n  ./orderbus snapshot load orders book.bin --producer matcher --local /tmp/bus")
  void loadSnapshot(
      @Parameters(index = "0", paramLabel = "NAME", description = "The stream.") String streamName,
      @Parameters(
              index = "1",
              paramLabel = "FILE",
              description = "Created or replaced once the whole content is verified.")
          Path file,
      @Option(
              names = "--producer",
              paramLabel = "ID",
              required = true,
              description = "The producer that stored it. It is not fenced.")
          String producerName,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    AtomicFile destination = AtomicFile.resolvePath(file);
    try (OrderbusClient client = cluster.createClient();
        SnapshotReader content =
            client
                .getSnapshotStore()
                .openSnapshot(streamName, producerName)
                .orElseThrow(() -> createNotFoundError(streamName, producerName))) {
      destination.replaceContent(content);
      output.printFields(Row.of(content.getInfo()));
    }
  }

  @Command(
      name = "list",
      description = "List a stream's snapshots.",
      footer = "%nExample:%n  ./orderbus snapshot list orders --local /tmp/bus")
  void listSnapshots(
      @Parameters(paramLabel = "NAME", description = "The stream.") String streamName,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      output.printTable(
          client.getSnapshotStore().listSnapshots(streamName).stream().map(Row::of).toList());
    }
  }

  @Command(
      name = "delete",
      description = "Delete a producer's snapshot, so that retention can pass its offset.",
      footer =
          "%nExample:%n  ./orderbus snapshot delete orders --producer matcher --force --local /tmp/bus")
  void deleteSnapshot(
      @Parameters(paramLabel = "NAME", description = "The stream.") String streamName,
      @Option(
              names = "--producer",
              paramLabel = "ID",
              required = true,
              description = "The producer that stored it. It is not fenced.")
          String producerName,
      @Mixin ForceOption force,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    force.requireConfirmation(
        "The snapshot of producer %s in stream %s would be deleted."
            .formatted(producerName, streamName));
    try (OrderbusClient client = cluster.createClient()) {
      if (!client.getSnapshotStore().deleteSnapshot(streamName, producerName)) {
        throw createNotFoundError(streamName, producerName);
      }
      output.printResult(
          new Deleted(streamName, producerName),
          "deleted the snapshot of producer " + producerName);
    }
  }

  private static CommandException createNotFoundError(String streamName, String producerName) {
    return new CommandException(
        ExitCode.NOT_FOUND,
        "producer %s has no snapshot in stream %s".formatted(producerName, streamName));
  }
}
