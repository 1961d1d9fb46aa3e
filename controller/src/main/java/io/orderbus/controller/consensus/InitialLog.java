package io.orderbus.controller.consensus;

import io.orderbus.controller.consensus.LogRecord.Snapshot;
import io.orderbus.controller.consensus.LogRecord.Vote;
import io.orderbus.controller.state.CommandHistory;
import io.orderbus.controller.state.StateSnapshot;
import io.orderbus.controller.state.StreamCreations;
import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The Raft log with which a restored cluster starts. One controller needs it: the {@link VoteGate}
 * lets neither of the two empty ones lead.
 */
public final class InitialLog {
  private InitialLog() {}

  /** Throws {@link IllegalArgumentException} if a controller has used {@code directory}. */
  public static void checkDirectory(Disk disk, Path directory) throws IOException {
    if (disk.exists(directory.resolve(LogStore.FILE_NAME))) {
      throw new IllegalArgumentException(
          "%s has a Raft log; a restored cluster starts with empty data directories"
              .formatted(directory));
    }
  }

  /**
   * Creates the log in {@code directory}, durably. Each of {@code streams} has version 1, and new
   * streams get ids above {@code lastStreamId}.
   */
  public static void writeLog(
      Disk disk, Path directory, long incarnation, int lastStreamId, List<StreamMetadata> streams)
      throws IOException {
    checkDirectory(disk, directory);

    var state =
        new StateSnapshot(
            incarnation,
            new MetadataUpdate(0, 1, List.of(), streams, SchemaVersions.CURRENT),
            List.of(),
            new StreamCreations.Snapshot(lastStreamId, List.of()),
            List.of(),
            List.of(),
            CommandHistory.Snapshot.createEmpty(1));
    List<LogRecord> records = List.of(new Vote(1, ""), new Snapshot(new LogId(1, 1), state));
    disk.createDirectories(directory);
    disk.replaceFile(
        directory.resolve(LogStore.FILE_NAME), LogFormat.encodeFile(records).nioBuffer());
  }
}
