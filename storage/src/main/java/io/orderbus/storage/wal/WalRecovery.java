package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.storage.index.UnindexedRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the index of the WAL at start-up, and seals every file: a run never continues the file
 * of an earlier one. Blocks.
 *
 * <p>Invalid bytes are a torn write only if nothing shows that a later write began: no valid group
 * after them, no successor file that names a later end, and no later end in the manifest.
 * Unreadable bytes are neither torn nor corrupt, so a file whose end they may hide stays unsealed.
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
      if (!record.isSealed()) {
        syncFile(file);
      }
      WalContents contents = WalContents.read(window, file.getPath(), record);
      WalScan scan = scanFile(file, contents);
      if (record.isSealed()) {
        continue;
      }
      if (previousUnsealed != null
          && previousUnsealed.getRecord().runNumber() == record.runNumber()
          && previousUnsealed.getRecord().endPosition() < scan.previousFileEnd()) {
        reportCorruption(previousUnsealed, "it ends before position=" + scan.previousFileEnd());
      }
      if (contents.hasUnknownEnd(scan)) {
        previousUnsealed = null;
      } else {
        sealFile(file, scan);
        previousUnsealed = file;
      }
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

  private void sealFile(WalFile file, WalScan scan) {
    file.seal(scan.endPosition());
    catalog.putWalFile(file.getRecord());
  }

  private WalScan scanFile(WalFile file, WalContents contents) {
    WalRecord record = file.getRecord();
    if (contents.fileBytes() < record.sizeBytes()) {
      reportCorruption(
          file, "size=%d is below %d".formatted(contents.fileBytes(), record.sizeBytes()));
    }
    WalScan scan = WalScan.scanFile(contents.bytes(), record, frame -> addFrame(file, frame));
    List<WalScan.Hole> unknownRanges = contents.findUnknownRanges(scan);
    contents.listHoles(scan).stream()
        .filter(hole -> !unknownRanges.contains(hole))
        .forEach(hole -> reportHole(file, contents.bytes(), hole));
    if (!unknownRanges.isEmpty()) {
      int position = contents.findUnreadableBlock(unknownRanges.getFirst().position());
      LOG.error("Cannot read {} at position={}; retrying", file.getPath(), position);
      index.addUnindexedRange(new UnreadableGroups(file, unknownRanges, position));
    }
    return scan;
  }

  private void addFrame(WalFile file, WalFormat.Frame frame) {
    StoredSegment segment = findNeededSegment(file, frame).orElseThrow();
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
      index.recordUnattributedLoss(record.runNumber());
      holes.addHole(record, hole.position());
    }
    for (WalFormat.Frame frame : frames) {
      findNeededSegment(file, frame)
          .ifPresent(segment -> holes.addLostFrame(segment, record, frame.start()));
    }
  }

  private Optional<StoredSegment> findNeededSegment(WalFile file, WalFormat.Frame frame) {
    return index.findOrCreateNeededSegment(
        frame.getStreamId(), frame.getSegmentId(), file.getRecord().runNumber());
  }

  private void reportCorruption(WalFile file, String cause) {
    LOG.error("WAL file {} is corrupt: {}", file.getPath(), cause);
    index.recordUnattributedLoss(file.getRecord().runNumber());
    holes.addHole(file.getRecord(), file.getRecord().sizeBytes());
  }

  /** The parts of one file that are unknown until its blocks are readable. */
  private final class UnreadableGroups implements UnindexedRange {
    private final WalFile file;
    private final WalRecord record;
    private final List<WalScan.Hole> ranges;
    private final int unreadablePosition;

    UnreadableGroups(WalFile file, List<WalScan.Hole> ranges, int unreadablePosition) {
      this.file = file;
      this.record = file.getRecord();
      this.ranges = ranges;
      this.unreadablePosition = unreadablePosition;
    }

    @Override
    public DataFile getFile() {
      return file;
    }

    @Override
    public int getLastRunNumber() {
      return record.runNumber();
    }

    @Override
    public boolean mayHoldRun(int runNumber) {
      return runNumber == record.runNumber();
    }

    @Override
    public boolean mayHideTail(StoredSegment segment) {
      return mayHoldRun(segment.getRunNumber())
          && holes.endsBefore(segment, record, ranges.getLast().position());
    }

    @Override
    public Runnable readAgain(FileWindow retryWindow) throws IOException {
      try (FileWindow.Reader reader =
          WalContents.openReader(retryWindow, file.getPath(), BLOCK_BYTES)) {
        reader.read(unreadablePosition, BLOCK_BYTES);
      } catch (MalformedDataException e) {
        throw new IOException(e);
      }
      WalContents read = WalContents.read(retryWindow, file.getPath(), record);
      // The window is reused before the event loop has indexed the frames.
      ByteBuf bytes =
          Unpooled.wrappedBuffer(ByteBufUtil.getBytes(read.bytes(), 0, read.bytes().capacity()));
      var contents = new WalContents(record, read.fileBytes(), bytes, read.unreadableBlocks());
      List<WalFormat.Frame> frames = new ArrayList<>();
      WalScan scan = WalScan.scanFile(bytes, record, frames::add);
      if (!contents.findUnknownRanges(scan).isEmpty()) {
        throw new IOException(file.getPath() + " has another unreadable block");
      }
      frames.removeIf(frame -> !containsPosition(frame.start()));
      return () -> indexRanges(contents, scan, frames);
    }

    private void indexRanges(WalContents contents, WalScan scan, List<WalFormat.Frame> frames) {
      Map<StoredSegment, List<WalFormat.Frame>> framesBySegment = new LinkedHashMap<>();
      for (WalFormat.Frame frame : frames) {
        findNeededSegment(file, frame)
            .map(segment -> framesBySegment.computeIfAbsent(segment, _ -> new ArrayList<>()))
            .ifPresent(segmentFrames -> segmentFrames.add(frame));
      }
      framesBySegment.forEach(
          (segment, segmentFrames) -> {
            file.insertFrames(segment, segmentFrames);
            holes.addFrame(segment, record, segmentFrames.getLast().start());
          });
      contents.listHoles(scan).stream()
          .filter(hole -> containsPosition(hole.position()))
          .forEach(hole -> reportHole(file, contents.bytes(), hole));
      index.streamSegments().filter(holes::mayHideTail).forEach(index::recordDamage);
    }

    private boolean containsPosition(int position) {
      return ranges.stream().anyMatch(range -> range.containsPosition(position));
    }
  }
}
