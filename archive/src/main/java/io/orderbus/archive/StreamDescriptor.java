package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a reader of the bucket needs beside a stream's entries. Its key is {@code
 * CLUSTER/streams/STREAM-SKIPCOUNT-STARTINDEX}, with the origins' {@link Origin#countSkips}. Both
 * numbers only grow, so the stream's last key is current however late an earlier one was stored.
 * The key {@code CLUSTER/streams/STREAM-deleted} sorts after all of them.
 *
 * @param start the first retained entry
 */
public record StreamDescriptor(
    String clusterId, int streamId, String name, LogPosition start, List<Origin> origins) {
  private static final ChecksummedFile<StreamDescriptor> FORMAT =
      new ChecksummedFile<>(StreamDescriptor.class, 1);
  private static final Pattern KEY_SYNTAX =
      Pattern.compile("[^/]+/streams/([01][0-9]{9})-([0-9]{10}-[0-9]{19}|deleted)");

  public static StreamDescriptor of(String clusterId, StreamMetadata stream) {
    return new StreamDescriptor(
        clusterId,
        stream.streamId(),
        stream.name(),
        stream.getRetainedStart(),
        stream.getOrigins());
  }

  /**
   * Returns the descriptor that is stored under {@code key}.
   *
   * @throws MalformedDataException if {@code content} is not that
   */
  public static StreamDescriptor decode(String key, ByteBuf content) {
    StreamDescriptor descriptor;
    try {
      descriptor = FORMAT.decode(content, Path.of("the descriptor"));
    } catch (IOException e) {
      throw new UnsupportedFormatException(String.valueOf(e.getMessage()), e);
    }
    if (!descriptor.formatKey().equals(key)) {
      throw new MalformedDataException("the content is that of key=" + descriptor.formatKey());
    }
    return descriptor;
  }

  /** Returns the stream of a descriptor's or tombstone's key; empty for any other key. */
  public static OptionalInt parseStreamId(String key) {
    Matcher fields = KEY_SYNTAX.matcher(key);
    return fields.matches()
        ? OptionalInt.of(Integer.parseInt(fields.group(1)))
        : OptionalInt.empty();
  }

  /** Returns the prefix of all descriptors and tombstones of {@code clusterId}. */
  public static String formatClusterPrefix(String clusterId) {
    return clusterId + "/streams/";
  }

  /** Returns the prefix of a stream's descriptors and tombstone. */
  public static String formatPrefix(String clusterId, int streamId) {
    return formatClusterPrefix(clusterId) + String.format(Locale.ROOT, "%010d-", streamId);
  }

  /** Returns the key of the object that marks a stream as deleted. Its content has no meaning. */
  public static String formatTombstoneKey(String clusterId, int streamId) {
    return formatPrefix(clusterId, streamId) + "deleted";
  }

  public static ByteBuf encodeTombstone() {
    return Unpooled.copiedBuffer("deleted\n", StandardCharsets.US_ASCII);
  }

  public String formatKey() {
    return formatPrefix(clusterId, streamId)
        + String.format(Locale.ROOT, "%010d-%019d", Origin.countSkips(origins), start.index());
  }

  public ByteBuf encode() {
    return FORMAT.encode(this);
  }

  /** Returns the ranges that have a retained entry, in log order. */
  public List<KeyRange> listRetainedRanges() {
    return KeyRange.listRanges(clusterId, origins).stream()
        .filter(range -> range.end().index() > start.index())
        .toList();
  }

  /** Returns the end of an origin if {@code position} is among the indexes skipped after it. */
  public LogPosition clampToOriginEnd(LogPosition position) {
    return origins.stream()
        .filter(
            origin ->
                origin.end().index() < position.index()
                    && position.index() <= origin.getNextStart().index())
        .findFirst()
        .map(Origin::end)
        .orElse(position);
  }
}
