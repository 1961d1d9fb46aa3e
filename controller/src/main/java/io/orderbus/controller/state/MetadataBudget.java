package io.orderbus.controller.state;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.StreamChange.PrepareRoll;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the encoded size of the streams, so that the whole metadata fits in a server's frame of 96
 * MiB. A stream's <em>settings</em> are all but its owner and chain. Commands that add settings are
 * refused, and new segments wait. Owners merge long chains, but cannot while targets are full or
 * takeovers follow each other.
 */
public final class MetadataBudget {
  private record StreamSize(int settingsBytes, int chainBytes) {
    static final StreamSize ZERO = new StreamSize(0, 0);
  }

  /** Stored logs depend on this value, and on {@link #countSettingsBytes}. */
  static final long MAX_SETTINGS_BYTES = 64 << 20;

  private static final long MAX_CHAIN_BYTES = 32 << 20;

  /**
   * Leaves room for the nodes, the quotas, the rights, the creation nonces and the changes of one
   * Raft entry.
   */
  private static final long MAX_TOTAL_BYTES = 90 << 20;

  /** A chain of up to this size may pass its limit, so that one open segment blocks no takeover. */
  private static final int RESERVED_BYTES_PER_STREAM = 2 << 10;

  /** More than 16,384 streams share this reserve equally. */
  private static final int MAX_RESERVED_BYTES = 32 << 20;

  private static final int SEGMENT_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int MEMBER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
  private static final int MARK_BYTES = 3 * Long.BYTES;

  /** For the attributes that the first offload adds. */
  private static final int BUCKET_BYTES = 128;

  private static final Codec<StreamMetadata> STREAM_CODEC =
      Codec.of(StreamMetadata.class).forVersion(4);

  private final Map<Integer, StreamSize> sizesByStreamId = new HashMap<>();
  private long settingsBytes;
  private long chainBytes;

  /** Returns false for a new open segment that has to wait until offload shortens the chains. */
  public boolean admitsChange(Change change) {
    if (!hasFullChains()
        || !(change instanceof Change.UpdateStream(ProposeChange proposal))
        || !(proposal.change() instanceof OpenSegment
            || proposal.change() instanceof PrepareRoll)) {
      return true;
    }
    return settingsBytes + chainBytes < MAX_TOTAL_BYTES
        && sizesByStreamId.getOrDefault(proposal.streamId(), StreamSize.ZERO).chainBytes
            <= Math.min(RESERVED_BYTES_PER_STREAM, MAX_RESERVED_BYTES / sizesByStreamId.size());
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (hasFullChains()) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.OFFLOAD_STALLED,
              "the segments that are not offloaded have their limit of %d MiB of metadata, so rolls and takeovers wait."
                  .formatted(getChainLimitBytes() >> 20),
              "Restore the object store. Restart no node until offload resumes, unless that needs it."));
    }
  }

  /** Returns whether the settings have reached {@link #MAX_SETTINGS_BYTES}. */
  boolean isExhausted() {
    return settingsBytes >= MAX_SETTINGS_BYTES;
  }

  static boolean isLarger(StreamMetadata changed, StreamMetadata previous) {
    return countSettingsBytes(changed) > countSettingsBytes(previous);
  }

  static Decision createRefusal(String streamName) {
    return Decision.createFailure(
        ErrorCode.LIMIT_EXCEEDED,
        "stream \"%s\" does not fit: the streams' names, settings and snapshots have their limit of %d MiB of metadata. Delete streams or snapshots"
            .formatted(streamName, MAX_SETTINGS_BYTES >> 20));
  }

  /** Counts {@code stream}, which is the result of {@code change}. */
  void putStream(StreamMetadata stream, Change change) {
    StreamSize previous = sizesByStreamId.get(stream.streamId());
    putSize(
        stream,
        previous != null && keepsSettingsSize(change)
            ? previous.settingsBytes
            : countSettingsBytes(stream));
  }

  void setStreams(List<StreamMetadata> streams) {
    removeStreamsIf(_ -> true);
    streams.forEach(stream -> putSize(stream, countSettingsBytes(stream)));
  }

  void removeStreams(DroppedTombstones dropped) {
    removeStreamsIf(dropped::containsId);
  }

  private void removeStreamsIf(Predicate<Integer> filter) {
    for (Integer streamId : sizesByStreamId.keySet().stream().filter(filter).toList()) {
      subtractSize(sizesByStreamId.remove(streamId));
    }
  }

  private void putSize(StreamMetadata stream, int streamSettingsBytes) {
    var size = new StreamSize(streamSettingsBytes, countChainBytes(stream));
    subtractSize(sizesByStreamId.put(stream.streamId(), size));
    settingsBytes += size.settingsBytes;
    chainBytes += size.chainBytes;
  }

  private void subtractSize(@Nullable StreamSize size) {
    if (size != null) {
      settingsBytes -= size.settingsBytes;
      chainBytes -= size.chainBytes;
    }
  }

  private boolean hasFullChains() {
    return chainBytes >= getChainLimitBytes();
  }

  private long getChainLimitBytes() {
    return Math.min(MAX_CHAIN_BYTES, MAX_TOTAL_BYTES - settingsBytes);
  }

  /** These changes are the frequent ones, so they must not need an encoding. */
  private static boolean keepsSettingsSize(Change change) {
    return change instanceof Change.AssignOwner
        || (change instanceof Change.UpdateStream(ProposeChange proposal)
            && (proposal.change() instanceof StreamChange.AdvanceWatermark
                || proposal.change() instanceof OpenSegment
                || proposal.change() instanceof PrepareRoll));
  }

  /** Includes what the stream's owner will add without a command. */
  private static int countSettingsBytes(StreamMetadata stream) {
    ByteBuf encoded =
        STREAM_CODEC.encode(stream.withNextEpoch("", 0, 0).withLog(List.of(), 0, 0, 0));
    int byteCount = encoded.readableBytes();
    encoded.release();
    Retention retention = stream.getRetention();
    if (retention.maxAgeMillis() != Retention.FOREVER) {
      byteCount += (RetentionTransitions.MAX_MARK_COUNT - retention.marks().size()) * MARK_BYTES;
    }
    return stream.isDeleted() || stream.findAttribute(RecordedBucket.class).isPresent()
        ? byteCount
        : byteCount + BUCKET_BYTES;
  }

  private static int countChainBytes(StreamMetadata stream) {
    int byteCount = stream.ownerId().length();
    for (Segment segment : stream.chain()) {
      byteCount += SEGMENT_BYTES;
      for (Member member : segment.ensemble()) {
        byteCount += MEMBER_BYTES + member.targetId().length() + member.zone().length();
      }
    }
    return byteCount;
  }
}
