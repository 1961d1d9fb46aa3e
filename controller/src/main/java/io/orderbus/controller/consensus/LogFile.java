package io.orderbus.controller.consensus;

import io.netty.buffer.Unpooled;
import io.orderbus.controller.consensus.LogFormat.ParsedLog;
import io.orderbus.node.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Raft log on disk. Every method blocks, and a write is durable when it returns. */
final class LogFile {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);

  private final Path path;
  private final PreallocatedFile file;

  LogFile(Disk disk, Path path) throws IOException {
    this.path = path;
    this.file = new PreallocatedFile(disk, path);
  }

  /** Returns the state that the file's valid prefix describes; an empty one if it is missing. */
  LogState readState() throws IOException {
    byte[] contents = file.readContents();
    if (contents.length == 0) {
      return new LogState();
    }
    ParsedLog log = LogFormat.parseFile(Unpooled.wrappedBuffer(contents));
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
    file.replaceContents(LogFormat.encodeFile(records).nioBuffer());
  }

  void appendRecords(List<LogRecord> records) throws IOException {
    file.appendContents(LogFormat.encodeRecords(records).nioBuffer());
  }

  /** See {@link PreallocatedFile#findAllocationFailure}. */
  Optional<String> findAllocationFailure() {
    return file.findAllocationFailure();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
