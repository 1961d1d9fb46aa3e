package io.orderbus.rig.environment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.MethodHandles;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The data directory of one process. It is a plain directory until a fault is enabled, because only
 * the processes that a fault can select should pay for it. Enable faults before the process starts.
 * Not thread-safe, except for {@link #setSyncDelay}.
 */
public final class Disk {
  private final Path baseDirectory;
  private final Path mountPoint;
  private final Path imageFile;
  private boolean hasFileSystem;
  private Duration emulatedSyncLatency = Duration.ZERO;
  private Map<String, String> environmentVariables = Map.of();
  private @Nullable MappedByteBuffer syncDelayNanos;

  /** Creates an empty disk, and keeps all of its files under {@code baseDirectory}. */
  public Disk(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
    mountPoint = baseDirectory.resolve("disk");
    imageFile = baseDirectory.resolve("disk.img");
    createDataDirectory();
  }

  /** Mounts a tmpfs, which the sandbox frees, on the new directory {@code directory}. */
  public static Path mountMemoryDirectory(Path directory) {
    Commands.runCommand("mkdir", directory.toString());
    Commands.runCommand("mount", "-t", "tmpfs", "-o", "size=75%", "tmpfs", directory.toString());
    return directory;
  }

  /** Returns the directory in which the process keeps its data. */
  public Path getDataDirectory() {
    return mountPoint.resolve("data");
  }

  /** Moves the disk to its own ext4 file system on a loop device. Requires root. */
  public void enablePowerLoss() {
    try (RandomAccessFile image = new RandomAccessFile(imageFile.toFile(), "rw")) {
      image.setLength(Files.getFileStore(baseDirectory).getUsableSpace());
    } catch (IOException e) {
      throw new EnvironmentException("cannot create " + imageFile, e);
    }
    // Lazy initialization keeps the image sparse.
    String extendedOptions = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
    Commands.runCommand(
        "mkfs.ext4", "-q", "-b4096", "-m0", "-E", extendedOptions, imageFile.toString());
    mountImage();
    hasFileSystem = true;
    createDataDirectory();
  }

  /** Makes {@link #setSyncDelay} apply to the process, through {@code slow_sync.c}. */
  public void enableSyncDelay() {
    Path library = baseDirectory.resolve("slow_sync.so");
    Commands.compileResource("slow_sync.c", library, "-shared", "-fPIC", "-ldl");
    Path controlFile = baseDirectory.resolve("sync_delay_nanos");
    try (RandomAccessFile file = new RandomAccessFile(controlFile.toFile(), "rw")) {
      syncDelayNanos = file.getChannel().map(MapMode.READ_WRITE, 0, Long.BYTES);
    } catch (IOException e) {
      throw new EnvironmentException("cannot map " + controlFile, e);
    }
    environmentVariables =
        Map.of("LD_PRELOAD", library.toString(), "SLOW_SYNC_CONTROL_FILE", controlFile.toString());
  }

  /** Adds {@code latency} to every sync, beside the delay of any fault. */
  public void emulateSyncLatency(Duration latency) {
    if (syncDelayNanos == null) {
      enableSyncDelay();
    }
    emulatedSyncLatency = latency;
    setSyncDelay(Duration.ZERO);
  }

  /** Adds {@code delay} to every sync from now on. Requires {@link #enableSyncDelay()}. */
  public void setSyncDelay(Duration delay) {
    MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder())
        .setVolatile(
            Objects.requireNonNull(syncDelayNanos, "enableSyncDelay was not called"),
            0,
            delay.plus(emulatedSyncLatency).toNanos());
  }

  Map<String, String> getEnvironmentVariables() {
    return environmentVariables;
  }

  Path getSnapshotDirectory() {
    return baseDirectory.resolve("snapshot");
  }

  /** Stops writing at once, if {@link #enablePowerLoss()} was called. Unsynced writes are lost. */
  void powerOff() {
    if (hasFileSystem) {
      SystemCalls.shutDownFileSystem(mountPoint);
    }
  }

  /** Drops the page cache and replays the journal. The process must have exited. */
  void powerOn() {
    if (hasFileSystem) {
      Commands.runCommand("umount", mountPoint.toString());
      mountImage();
    }
  }

  /** Deletes all data. The process must have exited. */
  void eraseData() {
    Commands.runCommand("rm", "-rf", getDataDirectory().toString());
    createDataDirectory();
  }

  /** Makes the data directory durable as it is, so that a later power loss cannot undo it. */
  void syncData() {
    if (hasFileSystem) {
      Commands.runCommand("sync", "--file-system", mountPoint.toString());
    }
  }

  private void createDataDirectory() {
    Commands.runCommand("mkdir", "-p", getDataDirectory().toString());
    syncData();
  }

  /** The loop device is released with the mount, and so with the sandbox. */
  private void mountImage() {
    // noauto_da_alloc: ext4 would otherwise hide a missing fsync before a rename.
    String options = "loop,noatime,noinit_itable,noauto_da_alloc";
    Commands.runCommand("mount", "-o", options, imageFile.toString(), mountPoint.toString());
    String device = Commands.runCommand("findmnt", "-n", "-o", "SOURCE", mountPoint.toString());
    Commands.runCommand("losetup", "--direct-io=on", device);
  }
}
