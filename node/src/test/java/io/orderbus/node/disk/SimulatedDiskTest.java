package io.orderbus.node.disk;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final Path FILE = Path.of("/data/file");

  @Test
  void powerLossKeepsSyncedBytesAndDropsOrTearsOthers() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 50; seed++) {
      SimulatedDisk disk = createDisk(seed);
      try (DiskFile file = disk.open(FILE, Disk.Mode.READ_WRITE)) {
        file.write(createBytes(2, BLOCK_BYTES), BLOCK_BYTES);
      }
      disk.losePower();

      String contents = describeSectors(disk);
      assertThat(contents).matches("1{8}[12]{8}");
      outcomes.add(contents);
    }
    assertThat(outcomes).contains("1".repeat(16), "1".repeat(8) + "2".repeat(8));
    assertThat(outcomes).hasSizeGreaterThan(2);
  }

  @Test
  void powerLossCanUndoUnsyncedDeletion() throws IOException {
    Set<Boolean> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 20; seed++) {
      SimulatedDisk disk = createDisk(seed);
      disk.delete(FILE);
      disk.losePower();
      outcomes.add(disk.exists(FILE));
    }
    assertThat(outcomes).containsExactly(false, true);
  }

  @Test
  void laterSyncDoesNotMakeUpForFailedOne() throws IOException {
    SimulatedDisk disk = createDisk(1);
    try (DiskFile file = disk.open(FILE, Disk.Mode.READ_WRITE)) {
      file.write(createBytes(2, 2 * BLOCK_BYTES), 0);
      disk.setSyncFailing(true);
      assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
      disk.setSyncFailing(false);
      file.sync();
    }
    assertThat(describeSectors(disk)).isEqualTo("2".repeat(16));
    disk.losePower();
    assertThat(describeSectors(disk)).isEqualTo("1".repeat(16));
  }

  @Test
  void restoresSnapshot() throws IOException {
    SimulatedDisk disk = createDisk(1);
    SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
    disk.replaceFile(FILE, createBytes(2, 512));
    disk.restore(snapshot);

    assertThat(describeSectors(disk)).isEqualTo("1".repeat(16));
  }

  private static SimulatedDisk createDisk(long seed) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(seed);
    disk.createDirectories(FILE.getParent());
    disk.replaceFile(FILE, createBytes(1, 2 * BLOCK_BYTES));
    return disk;
  }

  private static ByteBuffer createBytes(int value, int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return ByteBuffer.wrap(bytes);
  }

  /** Returns the first byte of each sector, as a digit. */
  private static String describeSectors(SimulatedDisk disk) throws IOException {
    byte[] contents = disk.readFile(FILE);
    StringBuilder digits = new StringBuilder();
    for (int position = 0; position < contents.length; position += 512) {
      digits.append(contents[position]);
    }
    return digits.toString();
  }
}
