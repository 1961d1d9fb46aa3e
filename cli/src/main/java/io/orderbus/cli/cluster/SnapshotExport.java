package io.orderbus.cli.cluster;

import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.SnapshotStore;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Writes the snapshots of a fenced cluster to {@code directory}, as STREAM/PRODUCER@OFFSET. */
record SnapshotExport(SnapshotStore store, Path directory, Output output) {
  /** Returns the number of files, once they and their names are durable. */
  int exportSnapshots(List<String> streamNames) throws IOException {
    int fileCount = 0;
    for (String streamName : streamNames) {
      for (SnapshotInfo snapshot : store.listSnapshots(streamName)) {
        fileCount += exportSnapshot(streamName, snapshot) ? 1 : 0;
      }
    }
    if (fileCount > 0) {
      syncDirectory(directory);
      syncDirectory(directory.toAbsolutePath().resolveSibling("."));
    }
    return fileCount;
  }

  /** Skips a damaged snapshot, which a fenced cluster can neither replace nor delete. */
  private boolean exportSnapshot(String streamName, SnapshotInfo snapshot) throws IOException {
    Path streamDirectory = Files.createDirectories(directory.resolve(streamName));
    Path path = streamDirectory.resolve(snapshot.producerName() + "@" + snapshot.offset());
    try (FileChannel file =
            FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        SnapshotReader content = openSnapshot(streamName, snapshot)) {
      content.transferTo(Channels.newOutputStream(file));
      file.force(/* metaData= */ true);
    } catch (OrderbusException e) {
      Files.delete(path);
      if (e.getCode() != Code.UNREADABLE && e.getCode() != Code.CORRUPT_DATA) {
        throw e;
      }
      output.printWarning(
          "the snapshot of producer %s in stream %s is not exported: %s"
              .formatted(snapshot.producerName(), streamName, e.getMessage()));
      return false;
    }
    syncDirectory(streamDirectory);
    return true;
  }

  private SnapshotReader openSnapshot(String streamName, SnapshotInfo snapshot) {
    return store
        .openSnapshot(streamName, snapshot.producerName())
        .orElseThrow(
            () ->
                new OrderbusException(
                    Code.UNAVAILABLE,
                    "snapshotId=%d of stream %s was removed during the export"
                        .formatted(snapshot.snapshotId(), streamName)));
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }
}
