package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.codec.Codec;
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
 * read it.
 */
public final class SnapshotObjects {
  public static final int MAX_MANIFEST_BYTES = 4096;

  private static final ChecksummedFile<Snapshot> MANIFEST_FORMAT =
      new ChecksummedFile<>(Codec.of(Snapshot.class), 1);
  private static final Pattern KEY_SYNTAX =
      Pattern.compile("[^/]+/snapshots/[0-9]{10}/(?:manifest|part)-(0[0-9]{18})(?:-[0-9]{5})?");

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
    return formatPartPrefix(clusterId, part.streamId(), part.snapshotId())
        + String.format(Locale.ROOT, "%05d", part.partIndex());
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

  /** Throws {@link MalformedDataException} unless {@code content} is a manifest. */
  public static Snapshot decodeManifest(ByteBuf content) {
    try {
      return MANIFEST_FORMAT.decode(content, Path.of("the manifest"));
    } catch (IOException e) {
      throw new UnsupportedFormatException(String.valueOf(e.getMessage()), e);
    }
  }

  static String formatPrefix(String clusterId, int streamId) {
    return String.format(Locale.ROOT, "%s/snapshots/%010d/", clusterId, streamId);
  }

  /** Returns empty unless {@code key} is that of a part or a manifest. */
  static Optional<Long> parseSnapshotId(String key) {
    var fields = KEY_SYNTAX.matcher(key);
    return fields.matches() ? Optional.of(Long.parseLong(fields.group(1))) : Optional.empty();
  }
}
