package io.orderbus.controller.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.controller.consensus.LogFormat.ParsedLog;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Raft log on disk. Every method blocks, and a write is durable when it returns. */
final class LogFile {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);

  /** An append within the file's size needs no commit of the file system's journal. */
  private static final int PREALLOCATED_BYTES = 256 << 10;

  private final Disk disk;
  private final Path path;
  private @Nullable DiskFile file;
  private long endPosition;

  LogFile(Disk disk, Path path) {
    this.disk = disk;
    this.path = path;
  }

  /** Returns the state that the file's valid prefix describes; an empty one if it is missing. */
  LogState readState() throws IOException {
    if (!disk.exists(path)) {
      return new LogState();
    }
    ParsedLog log = LogFormat.parseFile(Unpooled.wrappedBuffer(disk.readFile(path)));
    log.defect()
        .ifPresent(
            defect ->
                LOG.warn(
                    "{} is torn or corrupt; the other controllers will restore the rest: {}",
                    path,
                    defect));
    return log.state();
  }

  /** Replaces the file atomically. Precedes the first append. */
  void replaceRecords(List<LogRecord> records) throws IOException {
    if (file != null) {
      file.close();
    }
    ByteBuf contents = LogFormat.encodeFile(records);
    endPosition = contents.readableBytes();
    disk.replaceFile(path, contents.writeZero(PREALLOCATED_BYTES).nioBuffer());
    file = disk.open(path, Disk.Mode.READ_WRITE);
  }

  void appendRecords(List<LogRecord> records) throws IOException {
    if (file == null) {
      throw new IllegalStateException(path + " is not open");
    }
    ByteBuf frames = LogFormat.encodeRecords(records);
    file.write(frames.nioBuffer(), endPosition);
    file.sync();
    endPosition += frames.readableBytes();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
