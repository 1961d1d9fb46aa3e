package io.orderbus.storage.file;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.UnreadableCopyException;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.storage.file.WatermarkTable.Watermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two copies of the manifest. They are overwritten in place, one after the other, so that one
 * is always valid and an update needs no free space. Blocking; used by one thread at a time.
 */
public final class ManifestFiles {
  /** The contents of a copy. */
  public record Contents(
      DiskIds diskIds,
      long streamVersion,
      Manifest manifest,
      Damage damage,
      @Since(4) List<Watermark> watermarks,
      @Since(value = 6, fallback = "NONE") ClusterTerm term) {}

  /** The same in format version 2. */
  public record ContentsV2(DiskIds diskIds, long streamVersion, Manifest manifest) {}

  private static final Logger LOG = LoggerFactory.getLogger(ManifestFiles.class);
  private static final ChecksummedFile<Contents> FORMAT = new ChecksummedFile<>(Contents.class, 3);
  private static final ChecksummedFile<ContentsV2> FORMAT_V2 =
      new ChecksummedFile<>(ContentsV2.class, 2);
  private static final ChecksummedFile<Manifest> FORMAT_V1 =
      new ChecksummedFile<>(Manifest.class, 1);

  private static final int WAL_RECORD_BYTES = 32;

  private final Disk disk;
  private final Path directory;
  private final List<Path> copies;
  private ByteBuffer buffer = Disk.allocateAligned(BLOCK_BYTES);
  private @Nullable DiskIds diskIds;
  private long recordedStreamVersion;
  private Damage recordedDamage = Damage.NONE;
  private List<Watermark> recordedWatermarks = List.of();
  private ClusterTerm recordedTerm = ClusterTerm.NONE;
  private long recordedSequence = -1;

  /** The copy that is safe to overwrite, because the other one is valid and at least as new. */
  private int nextCopyIndex;

  public ManifestFiles(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    this.copies = List.of(directory.resolve("manifest"), directory.resolve("manifest.copy"));
  }

  /** Returns the newest valid copy, after making it durable. */
  public Optional<Manifest> read() throws IOException {
    Manifest newest = null;
    UnreadableCopyException readFailure = null;
    for (int index = 0; index < copies.size(); index++) {
      Path path = copies.get(index);
      if (!disk.exists(path)) {
        continue;
      }
      try (DiskFile file = disk.open(path, Disk.Mode.DIRECT_SYNC)) {
        file.sync();
        Manifest manifest = readCopy(path);
        if (newest == null || manifest.sequence() > newest.sequence()) {
          newest = manifest;
          nextCopyIndex = 1 - index;
        }
      } catch (MalformedDataException e) {
        LOG.warn("Ignoring a copy of the manifest: {}", e.getMessage());
      } catch (UnreadableCopyException e) {
        LOG.warn("Ignoring a copy of the manifest: {}", e.getMessage());
        readFailure = e;
      }
    }
    if (newest == null && readFailure != null) {
      throw readFailure.createStartFailure();
    }
    disk.syncDirectory(directory);
    return Optional.ofNullable(newest);
  }

  /** Returns the disk ids that {@link #read} has found. Format version 1 has none. */
  public Optional<DiskIds> findDiskIds() {
    return Optional.ofNullable(diskIds);
  }

  /** Returns the {@link Catalog#getStreamVersion} that {@link #read} has found, or 0. */
  public long getRecordedStreamVersion() {
    return recordedStreamVersion;
  }

  /** Returns the damage in the copy that {@link #read} has returned. */
  Damage getRecordedDamage() {
    return recordedDamage;
  }

  /** Returns the watermarks in the copy that {@link #read} has returned. */
  List<Watermark> getRecordedWatermarks() {
    return recordedWatermarks;
  }

  /** Returns the term in the copy that {@link #read} has returned. */
  ClusterTerm getRecordedTerm() {
    return recordedTerm;
  }

  /** Sets the disk ids that each write records. Precedes the first. */
  public void setDiskIds(DiskIds diskIds) {
    this.diskIds = diskIds;
  }

  /** Like {@link #write}, for the first write of a run, which may create the copies. */
  void writeFirst(
      Manifest manifest,
      long streamVersion,
      Damage damage,
      List<Watermark> watermarks,
      ClusterTerm term)
      throws IOException {
    write(manifest, streamVersion, damage, watermarks, term);
    disk.syncDirectory(directory);
  }

  void write(
      Manifest manifest,
      long streamVersion,
      Damage damage,
      List<Watermark> watermarks,
      ClusterTerm term)
      throws IOException {
    ByteBuf bytes =
        FORMAT.encode(
            new Contents(
                Objects.requireNonNull(diskIds),
                streamVersion,
                manifest,
                damage,
                watermarks,
                term));
    int length = Blocks.roundUp(bytes.readableBytes());
    if (buffer.capacity() < length) {
      buffer = Disk.allocateAligned(2 * length);
    }
    buffer.clear().put(bytes.writeZero(length - bytes.readableBytes()).nioBuffer()).flip();
    for (int count = 0; count < copies.size(); count++) {
      try (DiskFile file = disk.open(copies.get(nextCopyIndex), Disk.Mode.DIRECT_SYNC)) {
        file.write(buffer.rewind(), 0);
      }
      nextCopyIndex = 1 - nextCopyIndex;
    }
  }

  /**
   * Extends both copies, so that {@code walFileCount} more records and the watermarks of all
   * streams fit without free space. Follows {@link #writeFirst}.
   *
   * @param walFileBytes limits the space for watermarks, which matters only in a scaled-down target
   */
  public void reserveSpace(long walFileCount, int walFileBytes) {
    long watermarkBytes =
        (long) (Limits.MAX_STREAMS - recordedWatermarks.size()) * WatermarkTable.WATERMARK_BYTES;
    int reservedBytes =
        Blocks.roundUp(
            Math.toIntExact(
                buffer.limit()
                    + walFileCount * WAL_RECORD_BYTES
                    + Math.min(watermarkBytes, walFileBytes)));
    for (Path copy : copies) {
      try (DiskFile file = disk.open(copy, Disk.Mode.DIRECT_SYNC)) {
        int sizeBytes = Blocks.roundUp((int) file.getSize());
        if (sizeBytes < reservedBytes) {
          file.write(Disk.allocateAligned(reservedBytes - sizeBytes), sizeBytes);
        }
      } catch (IOException e) {
        LOG.warn("Cannot reserve space for {}: {}", copy, e.toString());
      }
    }
  }

  private static Contents upgradeContents(ContentsV2 contents) {
    return new Contents(
        contents.diskIds(),
        contents.streamVersion(),
        contents.manifest(),
        Damage.NONE,
        List.of(),
        ClusterTerm.NONE);
  }

  private Manifest readCopy(Path path) throws IOException {
    ByteBuf bytes = Unpooled.wrappedBuffer(disk.readRedundantFile(path));
    if (FORMAT_V1.hasVersion(bytes)) {
      return FORMAT_V1.decode(bytes, path);
    }
    Contents contents =
        FORMAT_V2.hasVersion(bytes)
            ? upgradeContents(FORMAT_V2.decode(bytes, path))
            : FORMAT.decode(bytes, path);
    if (contents.manifest().sequence() > recordedSequence) {
      recordedSequence = contents.manifest().sequence();
      recordedDamage = contents.damage();
      recordedWatermarks = contents.watermarks();
      recordedTerm = contents.term();
    }
    diskIds = contents.diskIds();
    recordedStreamVersion = Math.max(recordedStreamVersion, contents.streamVersion());
    return contents.manifest();
  }
}
