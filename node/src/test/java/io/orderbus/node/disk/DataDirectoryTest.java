package io.orderbus.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final Path PATH = Path.of("/data/node");

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(1);

  @Test
  void keepsDiskIdAndLocksRealDirectory(@TempDir Path parent) throws IOException {
    Path path = parent.resolve("a/b");
    long diskId;
    try (DataDirectory first = open(new LocalDisk(), path, "venue", "node")) {
      diskId = first.getDiskId();
      assertThat(first.isNewlyFormatted()).isTrue();
      assertThatThrownBy(() -> open(new LocalDisk(), path, "venue", "node"))
          .hasMessage("directory %s is in use by another process", path);
    }
    try (DataDirectory second = open(new LocalDisk(), path, "venue", "node")) {
      assertThat(second.getDiskId()).isPositive().isEqualTo(diskId);
      assertThat(second.isNewlyFormatted()).isFalse();
    }
  }

  @Test
  void syncsParentsOfDirectoryThatAnOperatorHasCreated(@TempDir Path parent) throws Throwable {
    Path path = Files.createDirectories(parent.toRealPath().resolve("a/b"));

    assertThat(SyncRecorder.recordSyncedPaths(() -> new LocalDisk().createDirectories(path)))
        .contains(path.getParent(), parent.toRealPath());
  }

  @Test
  void keepsIncarnationInBothCopiesAndRefusesAnother() throws IOException {
    try (DataDirectory directory = open(disk, PATH, "venue", "node")) {
      directory.storeIncarnation(7);
    }
    disk.losePower();
    disk.flipRandomBit(PATH.resolve("identity"));

    try (DataDirectory directory = open(disk, PATH, "venue", "node")) {
      assertThat(directory.getIncarnation()).isEqualTo(7);
      assertThatThrownBy(() -> directory.storeIncarnation(8))
          .hasMessageContaining("belongs to another cluster");
    }
  }

  @Test
  void refusesAnotherClusterOrNode() throws IOException {
    open(disk, PATH, "venue", "node").close();

    assertThatThrownBy(() -> open(disk, PATH, "other", "node"))
        .hasMessageContaining("belongs to cluster_id=venue");
    assertThatThrownBy(() -> open(disk, PATH, "venue", "other"))
        .hasMessageContaining("not to cluster_id=venue, node_id=other");
  }

  @Test
  void restoresOneCorruptIdentityAndRefusesTwo() throws IOException {
    long diskId = readDiskId(disk);
    disk.flipRandomBit(PATH.resolve("identity"));
    assertThat(readDiskId(disk)).isEqualTo(diskId);
    disk.flipRandomBit(PATH.resolve("identity.copy"));
    assertThat(readDiskId(disk)).isEqualTo(diskId);

    disk.listFiles().forEach(disk::flipRandomBit);
    assertThatThrownBy(() -> readDiskId(disk)).hasMessageContaining("no valid identity file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal-1", "spill-12"})
  void refusesDataWithoutIdentity(String name) throws IOException {
    disk.createDirectories(PATH);
    disk.replaceFile(PATH.resolve(name), ByteBuffer.allocate(1));

    assertThatThrownBy(() -> readDiskId(disk)).hasMessageContaining("no valid identity file");
    assertThat(disk.listNames(PATH)).contains(name).doesNotContain("identity");
  }

  @Test
  void survivesPowerLossAtEveryStepOfFormatting() throws IOException {
    for (int seed = 0; seed < 220; seed++) {
      SimulatedDisk crashing = new SimulatedDisk(seed);
      crashing.scheduleCrash(seed % 11);
      assertThatThrownBy(() -> readDiskId(crashing)).isInstanceOf(SimulatedDisk.CrashError.class);
      crashing.losePower();

      long diskId = readDiskId(crashing);
      crashing.losePower();
      assertThat(readDiskId(crashing)).isEqualTo(diskId);
    }
  }

  private long readDiskId(Disk source) throws IOException {
    try (DataDirectory directory = open(source, PATH, "venue", "node")) {
      return directory.getDiskId();
    }
  }

  private DataDirectory open(Disk source, Path path, String clusterId, String nodeId)
      throws IOException {
    Address address = new Address("127.0.0.1", 1);
    Map<String, Address> controllers = Map.of("a", address, "b", address, "c", address);
    NodeConfig node =
        new NodeConfig(
            clusterId, nodeId, "a", address, address, controllers, Duration.ofSeconds(1));
    return DataDirectory.open(source, path, node, random);
  }
}
