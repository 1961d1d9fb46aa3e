package io.orderbus.archive.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One object with the recent entries of many streams that wait for an object of their own. No
 * watermark counts it, and no reader uses it. Its key is {@code CLUSTER/-bundles/RUN-NUMBER}.
 */
public record TailBundle(String clusterId, List<Part> parts) {
  /**
   * The committed entries of one stream from {@code start} to {@code end}, exclusive.
   *
   * @param checksum see {@link PartRecovery}; 0 below its feature level
   */
  public record Part(
      int streamId, LogPosition start, LogPosition end, ByteBuf entries, @Since(6) int checksum) {
    public Part(int streamId, LogPosition start, LogPosition end, ByteBuf entries) {
      this(streamId, start, end, entries, /* checksum= */ 0);
    }
  }

  /**
   * The parts that a bundle certainly has.
   *
   * @param failure why it may have others: it is corrupt or archived
   */
  public record Content(List<Part> parts, Optional<RuntimeException> failure) {
    public static final Content DELETED = new Content(List.of(), Optional.empty());

    public static Content ofFailure(RuntimeException failure) {
      return new Content(List.of(), Optional.of(failure));
    }
  }

  private static final ChecksummedFile<TailBundle> FORMAT =
      new ChecksummedFile<>(TailBundle.class, 1);

  public static String formatPrefix(String clusterId) {
    return clusterId + "/-bundles/";
  }

  /**
   * Returns the intact parts of the bundle {@code key}, in heap buffers that need no release.
   *
   * @throws UnsupportedFormatException if it is from a later release
   */
  public static Content decodeContent(String clusterId, String key, ByteBuf content) {
    ByteBuf bytes = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content));
    try {
      return new Content(decodeParts(clusterId, bytes), Optional.empty());
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (MalformedDataException e) {
      return new Content(PartRecovery.findIntactParts(clusterId, key, bytes), Optional.of(e));
    }
  }

  private static List<Part> decodeParts(String clusterId, ByteBuf content) {
    TailBundle bundle;
    try {
      bundle = FORMAT.decode(content, Path.of("the bundle"));
    } catch (IOException e) {
      throw new UnsupportedFormatException(String.valueOf(e.getMessage()), e);
    }
    if (!bundle.clusterId.equals(clusterId)) {
      throw new MalformedDataException("the bundle is one of cluster_id=" + bundle.clusterId);
    }
    for (Part part : bundle.parts) {
      ArchivedObject.checkEntries(
          new ObjectKey(clusterId, part.streamId, part.start, part.end), part.entries);
    }
    return bundle.parts;
  }

  /**
   * Returns whether the stream's own objects have the entries before {@code end}, or it is deleted.
   * A restore needs the parts of a stream that the metadata has lost.
   */
  static boolean isObsolete(ClusterMetadata metadata, int streamId, LogPosition end) {
    return metadata
        .findStream(streamId)
        .map(stream -> stream.offloadedIndex() >= end.index() - 1)
        .orElseGet(() -> metadata.findDeletedStream(streamId).isPresent());
  }

  ByteBuf encode() {
    return FORMAT.encode(this);
  }
}
