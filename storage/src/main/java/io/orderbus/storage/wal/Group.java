package io.orderbus.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.storage.index.SyncNotices;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The reusable buffer of one synced write, and those who wait for it. The event loop fills it, and
 * leaves it alone while the writer thread has it.
 */
final class Group {
  private final ByteBuffer buffer;
  private final ByteBuf bytes;

  /** The segment of each frame. */
  private final List<StoredSegment> segments = new ArrayList<>();

  private final SyncNotices notices = new SyncNotices();
  private final List<WalWriter.Waiter> waiters = new ArrayList<>();

  Group(int capacity) {
    buffer = Disk.allocateAligned(capacity);
    bytes = Unpooled.wrappedBuffer(buffer).setIndex(0, WalFormat.GROUP_HEADER_BYTES);
  }

  boolean hasRoom(Entry entry) {
    return WalFormat.FRAME_HEADER_BYTES + entry.getLength() <= bytes.writableBytes();
  }

  boolean hasEntries() {
    return !segments.isEmpty();
  }

  int getFrameBytes() {
    return bytes.writerIndex() - WalFormat.GROUP_HEADER_BYTES;
  }

  int getPaddedBytes() {
    return Blocks.roundUp(bytes.writerIndex());
  }

  void addEntry(StoredSegment segment, StoreEntry message) {
    WalFormat.writeFrame(bytes, message);
    segments.add(segment);
  }

  /** Returns false, and does not add {@code waiter}, if the group has {@code limit} waiters. */
  boolean tryAddWaiter(WalWriter.Waiter waiter, int limit) {
    return waiters.size() < limit && waiters.add(waiter);
  }

  /** Called on the writer thread. */
  void write(DiskFile output, WalRecord file, int position, int previousFileEnd)
      throws IOException {
    WalFormat.finishGroup(bytes, file, position, previousFileEnd);
    output.write(buffer.slice(0, getPaddedBytes()), position);
  }

  /**
   * Indexes and acknowledges the entries, which are durable at {@code position} of {@code file}.
   */
  void complete(WalFile file, int position) {
    int start = WalFormat.GROUP_HEADER_BYTES;
    for (StoredSegment segment : segments) {
      var frame = new WalFormat.Frame(bytes, start);
      file.addFrame(segment, frame, position + start);
      start = frame.getEnd();
    }
    segments.forEach(segment -> segment.reportSyncProgress(notices));
    notices.sendNotices();
    finish(true);
  }

  void fail() {
    segments.forEach(StoredSegment::markWriteFailed);
    finish(false);
  }

  private void finish(boolean synced) {
    for (WalWriter.Waiter waiter : waiters) {
      waiter.handleCompletion(synced);
    }
    waiters.clear();
    segments.clear();
    bytes.setIndex(0, WalFormat.GROUP_HEADER_BYTES);
  }
}
