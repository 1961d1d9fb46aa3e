package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.metadata.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The keys of snapshots, and the format of their manifests. Under {@code
 * CLUSTER/snapshots/STREAM/}, a snapshot has the objects {@code part-ID-INDEX} and {@code
 * manifest-ID}. A manifest is stored after its parts and deleted before them. Only offline tools
 * read it. It precedes the controllers' decision, which a {@link Marker} then records.
 */
public final class SnapshotObjects {
  /**
   * An object with the content of a manifest. It is immutable, so a delayed put reverts nothing.
   */
  public enum Marker {
    /** The snapshot was committed. */
    COMMIT,
    /** The snapshot was deleted, so no earlier one of its producer is current either. */
    DELETION;

    public String formatKeyPrefix(String clusterId, int streamId) {
      return formatPrefix(clusterId, streamId) + name().toLowerCase(Locale.ROOT) + "-";
    }

    public String formatKey(String clusterId, int streamId, long snapshotId) {
      return formatKeyPrefix(clusterId, streamId) + String.format(Locale.ROOT, "%019d", snapshotId);
    }
  }

  public static final int MAX_MANIFEST_BYTES = 4096;

  /** Counts as committed by itself. */
  private static final ChecksummedFile<Snapshot> MANIFEST_FORMAT =
      new ChecksummedFile<>(Snapshot.class, 1);

  /** Counts as committed only with a {@link Marker#COMMIT}. */
  private static final ChecksummedFile<Snapshot> PENDING_MANIFEST_FORMAT =
      new ChecksummedFile<>(Snapshot.class, 2);

  private static final Pattern KEY_SYNTAX =
      Pattern.compile(
          "[^/]+/snapshots/[0-9]{10}/(?:commit|deletion|manifest|part)-(0[0-9]{18})(?:-[0-9]{5})?");

  private static final Pattern PART_KEY_SYNTAX =
      Pattern.compile("[^/]+/snapshots/([01][0-9]{9})/part-(0[0-9]{18})-([0-9]{5})");

  private SnapshotObjects() {}

  public static String formatManifestPrefix(String clusterId, int streamId) {
    return formatPrefix(clusterId, streamId) + "manifest-";
  }

  public static String formatManifestKey(String clusterId, int streamId, long snapshotId) {
    return formatManifestPrefix(clusterId, streamId)
        + String.format(Locale.ROOT, "%019d", snapshotId);
  }

  public static String formatPartPrefix(String clusterId, int streamId, long snapshotId) {
    return formatPrefix(clusterId, streamId)
        + String.format(Locale.ROOT, "part-%019d-", snapshotId);
  }

  public static String formatPartKey(String clusterId, SnapshotPart part) {
    return formatPartKey(
        formatPartPrefix(clusterId, part.streamId(), part.snapshotId()), part.partIndex());
  }

  public static String formatPartKey(String partPrefix, int partIndex) {
    return partPrefix + String.format(Locale.ROOT, "%05d", partIndex);
  }

  /**
   * Returns the key and size that a listing shows for part {@code partIndex} of {@code snapshot}.
   */
  public static Summary describePart(int streamId, Snapshot snapshot, int partIndex) {
    return new Summary(
        formatPartKey(
            snapshot.clusterId(), new SnapshotPart(streamId, snapshot.getId(), partIndex)),
        snapshot.getPartBytes(partIndex));
  }

  /**
   * Returns {@code content}, or throws {@link MalformedDataException} unless it is an intact {@code
   * part}.
   */
  public static ByteBuf verifyPart(SnapshotPart part, ByteBuf content) {
    if (!part.isIntact(content)) {
      throw new MalformedDataException("checksum mismatch: " + part);
    }
    return content;
  }

  public static ByteBuf encodeManifest(Snapshot snapshot) {
    return MANIFEST_FORMAT.encode(snapshot);
  }

  public static ByteBuf encodePendingManifest(Snapshot snapshot) {
    return PENDING_MANIFEST_FORMAT.encode(snapshot);
  }

  public static boolean needsCommitMarker(ByteBuf manifest) {
    return PENDING_MANIFEST_FORMAT.hasVersion(manifest);
  }

  /** Throws {@link MalformedDataException} unless {@code content} is a manifest. */
  public static Snapshot decodeManifest(ByteBuf content) {
    try {
      return (needsCommitMarker(content) ? PENDING_MANIFEST_FORMAT : MANIFEST_FORMAT)
          .decode(content, Path.of("the manifest"));
    } catch (IOException e) {
      throw new UnsupportedFormatException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns empty unless {@code key} is that of a part. */
  public static Optional<SnapshotPart> parsePart(String key) {
    var fields = PART_KEY_SYNTAX.matcher(key);
    return fields.matches()
        ? Optional.of(
            new SnapshotPart(
                Integer.parseInt(fields.group(1)),
                Long.parseLong(fields.group(2)),
                Integer.parseInt(fields.group(3))))
        : Optional.empty();
  }

  public static String formatPrefix(String clusterId, int streamId) {
    return String.format(Locale.ROOT, "%s/snapshots/%010d/", clusterId, streamId);
  }

  /** Returns empty unless {@code key} is that of a part or a manifest. */
  public static Optional<Long> parseSnapshotId(String key) {
    var fields = KEY_SYNTAX.matcher(key);
    return fields.matches() ? Optional.of(Long.parseLong(fields.group(1))) : Optional.empty();
  }
}
