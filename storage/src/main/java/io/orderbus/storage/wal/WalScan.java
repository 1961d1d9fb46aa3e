package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.Manifest.WalRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The result of scanning one WAL file.
 *
 * @param endPosition the end of the last valid group
 * @param holes the invalid bytes before valid groups. Each write starts only after the previous one
 *     is durable, so a power loss cannot cause them.
 * @param previousFileEnd the end of the run's previous file; 0 if this file has no valid group
 */
record WalScan(int endPosition, List<Hole> holes, int previousFileEnd) {
  /** Invalid bytes; {@code endPosition} is exclusive. */
  record Hole(int position, int endPosition) {
    boolean containsPosition(int otherPosition) {
      return position <= otherPosition && otherPosition < endPosition;
    }
  }

  boolean hasHole() {
    return !holes.isEmpty();
  }

  /** Passes each frame of each valid group in {@code contents} to {@code frameConsumer}. */
  static WalScan scanFile(
      ByteBuf contents, WalRecord file, Consumer<WalFormat.Frame> frameConsumer) {
    int endPosition = 0;
    int previousFileEnd = 0;
    List<Hole> holes = new ArrayList<>();
    int position = 0;
    while (position < contents.capacity()) {
      int length = WalFormat.checkGroup(contents, file, position);
      if (length == WalFormat.INVALID) {
        position += BLOCK_BYTES;
        continue;
      }
      if (position != endPosition) {
        holes.add(new Hole(endPosition, position));
      }
      previousFileEnd = WalFormat.getPreviousFileEnd(contents, position);
      for (int start = position + WalFormat.GROUP_HEADER_BYTES; start < position + length; ) {
        var frame = new WalFormat.Frame(contents, start);
        frameConsumer.accept(frame);
        start = frame.getEnd();
      }
      position += Blocks.roundUp(length);
      endPosition = position;
    }
    return new WalScan(endPosition, holes, previousFileEnd);
  }
}
