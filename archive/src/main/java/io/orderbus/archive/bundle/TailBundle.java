package io.orderbus.archive.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * One object with the recent entries of many streams that wait for an object of their own. No
 * watermark counts it, and no reader uses it. Its key is {@code CLUSTER/-bundles/RUN-NUMBER}.
 */
public record TailBundle(String clusterId, List<Part> parts) {
  /** The committed entries of one stream from {@code start} to {@code end}, exclusive. */
  public record Part(int streamId, LogPosition start, LogPosition end, ByteBuf entries) {}

  private static final ChecksummedFile<TailBundle> FORMAT =
      new ChecksummedFile<>(TailBundle.class, 1);

  public static String formatPrefix(String clusterId) {
    return clusterId + "/-bundles/";
  }

  /**
   * Returns the parts of {@code content}, in heap buffers that need no release.
   *
   * @throws MalformedDataException if it is not an intact bundle of {@code clusterId}
   */
  public static List<Part> decodeParts(String clusterId, ByteBuf content) {
    TailBundle bundle;
    try {
      bundle =
          FORMAT.decode(
              Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content)), Path.of("the bundle"));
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
