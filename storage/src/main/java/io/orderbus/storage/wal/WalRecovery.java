package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the index of the WAL at start-up, and seals every file: a run never continues the file
 * of an earlier one. Blocks.
 *
 * <p>Invalid bytes are a torn write only if nothing shows that a later write began: no valid group
 * after them, no successor file that names a later end, and no later end in the manifest.
 */
final class WalRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(WalRecovery.class);

  private final Disk disk;
  private final Path directory;
  private final Catalog catalog;
  private final SegmentIndex index;
  private final FileWindow window;
  private final WalHoles holes;

  WalRecovery(Disk disk, Path directory, Catalog catalog, SegmentIndex index, WalHoles holes) {
    this.holes = holes;
    this.disk = disk;
    this.directory = directory;
    this.catalog = catalog;
    this.index = index;
    this.window = new FileWindow(disk);
  }

  /** Returns the files of the manifest, oldest first. */
  List<WalFile> recoverFiles() throws IOException {
    List<WalFile> files = new ArrayList<>();
    WalFile previousUnsealed = null;
    for (WalRecord record : catalog.getWalFiles()) {
      WalFile file = new WalFile(directory, record);
      files.add(file);
      if (record.isSealed()) {
        scanFile(file, record.endPosition());
        continue;
      }
      syncFile(file);
      WalScan scan = scanFile(file, record.sizeBytes());
      if (previousUnsealed != null
          && previousUnsealed.getRecord().endPosition() < scan.previousFileEnd()) {
        reportCorruption(previousUnsealed, "it ends before position=" + scan.previousFileEnd());
      }
      file.seal(scan.endPosition());
      catalog.putWalFile(file.getRecord());
      previousUnsealed = file;
    }
    return files;
  }

  /** The last write of a process that was killed can be readable and not yet durable. */
  private void syncFile(WalFile file) throws IOException {
    if (disk.exists(file.getPath())) {
      try (DiskFile output = disk.open(file.getPath(), Disk.Mode.DIRECT_SYNC)) {
        output.sync();
      }
    }
  }

  private WalScan scanFile(WalFile file, int limit) throws IOException {
    WalRecord record = file.getRecord();
    int windowBytes = Math.max(limit, BLOCK_BYTES);
    try (FileWindow.Reader reader =
        window.openReader(
            new FileAccess(file.getPath(), Disk.Mode.DIRECT_READ, _ -> windowBytes))) {
      long size = reader.getSize();
      if (size < record.sizeBytes()) {
        reportCorruption(file, "size=%d is below %d".formatted(size, record.sizeBytes()));
      }
      ByteBuf contents = reader.read(0, (int) Math.min(size, limit));
      WalScan scan = WalScan.scanFile(contents, record, frame -> addFrame(file, frame));
      scan.holes().forEach(hole -> reportHole(file, contents, hole));
      if (record.isSealed() && scan.endPosition() != limit) {
        reportHole(file, contents, new WalScan.Hole(scan.endPosition(), limit));
      }
      return scan;
    }
  }

  private void addFrame(WalFile file, WalFormat.Frame frame) {
    StoredSegment segment = getOrCreateSegment(file, frame);
    file.addFrame(segment, frame, frame.start());
    holes.addFrame(segment, file.getRecord(), frame.start());
  }

  private void reportHole(WalFile file, ByteBuf contents, WalScan.Hole hole) {
    WalRecord record = file.getRecord();
    LOG.error(
        "WAL file {} is corrupt: no valid group from position={} to {}",
        file.getPath(),
        hole.position(),
        hole.endPosition());
    catalog.getDamageTable().recordIncompleteRun(record.runNumber());
    List<WalFormat.Frame> frames =
        WalFormat.findFramesOfCorruptGroup(contents, record, hole.position(), hole.endPosition());
    if (frames.isEmpty()) {
      holes.addHole(record, hole.position());
    }
    frames.forEach(
        frame -> holes.addLostFrame(getOrCreateSegment(file, frame), record, frame.start()));
  }

  private StoredSegment getOrCreateSegment(WalFile file, WalFormat.Frame frame) {
    return index
        .getOrCreateStream(frame.getStreamId())
        .getOrCreateSegment(frame.getSegmentId(), file.getRecord().runNumber());
  }

  private void reportCorruption(WalFile file, String cause) {
    LOG.error("WAL file {} is corrupt: {}", file.getPath(), cause);
    catalog.getDamageTable().recordIncompleteRun(file.getRecord().runNumber());
    holes.addHole(file.getRecord(), file.getRecord().sizeBytes());
  }
}
