package io.orderbus.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.simulation.history.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Corrupts records on the disk of a target. */
public final class PayloadCorruption {
  private PayloadCorruption() {}

  /** Flips one bit in each WAL and spill file, at {@code fraction} of its record payloads. */
  public static void corruptDataFiles(SimulatedDisk disk, double fraction) {
    corruptDataFiles(disk, fraction, /* minSpanBytes= */ 0);
  }

  /** The same, in the files whose first and last payload are {@code minSpanBytes} apart. */
  static void corruptDataFiles(SimulatedDisk disk, double fraction, int minSpanBytes) {
    listDataFiles(disk).forEach(file -> corruptPayload(disk, file, fraction, minSpanBytes));
  }

  /** Flips one bit in each WAL and spill file, in the first payload of one of {@code writes}. */
  static void corruptWrites(SimulatedDisk disk, List<Write> writes) {
    int corruptFileCount = 0;
    for (Path file : listDataFiles(disk)) {
      ByteBuf content = Unpooled.wrappedBuffer(readFile(disk, file));
      var firstPosition =
          writes.stream()
              .map(write -> Unpooled.wrappedBuffer(write.createPayload(0)))
              .mapToInt(payload -> ByteBufUtil.indexOf(payload, content))
              .filter(position -> position >= 0)
              .min();
      if (firstPosition.isPresent()) {
        disk.flipBit(file, firstPosition.getAsInt(), 0);
        corruptFileCount++;
      }
    }
    assertThat(corruptFileCount).as("files with one of the writes").isPositive();
  }

  /** Erases each WAL and spill file that lacks the first payload of {@code write}. */
  static void eraseFilesWithoutWrite(SimulatedDisk disk, Write write) {
    ByteBuf payload = Unpooled.wrappedBuffer(write.createPayload(0));
    for (Path file : listDataFiles(disk)) {
      if (ByteBufUtil.indexOf(payload, Unpooled.wrappedBuffer(readFile(disk, file))) < 0) {
        disk.eraseFile(file);
      }
    }
    assertThat(listDataFiles(disk)).as("files with the write").isNotEmpty();
  }

  /** Makes the block of the last payload in each WAL and spill file unreadable. */
  static void makeLastPayloadsUnreadable(SimulatedDisk disk) {
    for (Path file : listDataFiles(disk)) {
      int[] positions = findPayloadPositions(disk, file);
      if (positions.length > 0) {
        disk.addUnreadableBlock(file, positions[positions.length - 1]);
      }
    }
  }

  static byte[] readFile(Disk disk, Path path) {
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
      file.read(content, 0);
      return content.array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void corruptPayload(
      SimulatedDisk disk, Path file, double fraction, int minSpanBytes) {
    int[] positions = findPayloadPositions(disk, file);
    if (positions.length > 0 && positions[positions.length - 1] - positions[0] >= minSpanBytes) {
      disk.flipBit(file, positions[(int) (positions.length * fraction)], 0);
    }
  }

  private static List<Path> listDataFiles(SimulatedDisk disk) {
    return disk.listFiles().stream()
        .filter(file -> file.getFileName().toString().matches("(wal|spill)-.*"))
        .toList();
  }

  private static int[] findPayloadPositions(SimulatedDisk disk, Path file) {
    byte[] content = readFile(disk, file);
    // A payload is a run of equal bytes other than zero.
    return IntStream.range(0, content.length - 100)
        .filter(
            index ->
                content[index] != 0
                    && Arrays.equals(content, index, index + 99, content, index + 1, index + 100))
        .toArray();
  }
}
