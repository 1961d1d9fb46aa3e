package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.NamedReader;
import io.orderbus.client.OrderbusClient;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reader",
    description = "Inspect and change the positions of named readers.",
    footer = "%nExample:%n  ./orderbus reader list --local /tmp/bus")
public final class ReaderCommand {
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 64;

  record Summary(
      String stream,
      String reader,
      long offset,
      boolean stale,
      long lagRecords,
      long lagMs,
      String committedAt) {
    static Summary of(String streamName, NamedReader reader) {
      return new Summary(
          streamName,
          reader.name(),
          reader.offset(),
          reader.stale(),
          reader.lagRecordCount(),
          reader.lag().toMillis(),
          reader.commitTime().toString());
    }
  }

  record PositionSet(String stream, String reader, long offset) {}

  record Deleted(String stream, String reader) {}

  @Command(
      name = "list",
      description = "List the named readers with their lag, whether they run or not.",
      footer = "%nExample:%n  ./orderbus reader list 'shard-*' --local /tmp/bus")
  void listReaders(
      @Parameters(
              paramLabel = "STREAM",
              arity = "0..*",
              description = StreamPatterns.DESCRIPTION + " Default: all streams.")
          @Nullable List<String> patterns,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      List<String> streamNames =
          StreamPatterns.findStreams(client, patterns == null ? List.of("*") : patterns);
      List<Summary> rows = new ArrayList<>();
      streamNames.stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_REQUEST_COUNT,
                  streamName ->
                      client.getNamedReaders().listReaders(streamName).stream()
                          .map(reader -> Summary.of(streamName, reader))
                          .toList()))
          .forEach(rows::addAll);
      output.printTable(rows);
    }
  }

  @Command(
      name = "set",
      description = "Make a named reader start at an offset. A running one can no longer commit.",
      footer =
          "%nExample:%n  ./orderbus reader set orders drop-copy --offset 1500 --local /tmp/bus")
  void setPosition(
      @Parameters(paramLabel = "STREAM", description = "The stream.") String streamName,
      @Parameters(paramLabel = "NAME", description = "The reader.") String readerName,
      @Option(
              names = "--offset",
              paramLabel = "OFFSET",
              required = true,
              description = "The first record that it will read.")
          long offset,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      client.getNamedReaders().setPosition(streamName, readerName, offset);
    }
    output.printResult(
        new PositionSet(streamName, readerName, offset),
        "reader %s of stream %s starts at offset %d".formatted(readerName, streamName, offset));
  }

  @Command(
      name = "delete",
      description = "Delete a named reader and its position.",
      footer = "%nExample:%n  ./orderbus reader delete orders drop-copy --local /tmp/bus")
  void deleteReader(
      @Parameters(paramLabel = "STREAM", description = "The stream.") String streamName,
      @Parameters(paramLabel = "NAME", description = "The reader.") String readerName,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      if (!client.getNamedReaders().deleteReader(streamName, readerName)) {
        throw new CommandException(
            ExitCode.NOT_FOUND, "stream %s has no reader %s".formatted(streamName, readerName));
      }
    }
    output.printResult(
        new Deleted(streamName, readerName),
        "deleted reader %s of stream %s".formatted(readerName, streamName));
  }
}
