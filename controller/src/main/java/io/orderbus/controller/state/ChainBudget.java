package io.orderbus.controller.state;

import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.StreamChange.PrepareRoll;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the encoded size of all chains, so that the whole metadata fits in a server's frame.
 * Owners merge long chains, but cannot while targets are full or takeovers follow each other.
 */
public final class ChainBudget {
  static final long MAX_BYTES = 32 << 20;

  /** A chain of up to this size may always grow, so that one open segment blocks no takeover. */
  private static final int RESERVED_BYTES_PER_STREAM = 2 << 10;

  /** More than 16,384 streams share this reserve equally. */
  private static final int MAX_RESERVED_BYTES = 32 << 20;

  private static final int SEGMENT_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int MEMBER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private final Map<Integer, Integer> bytesByStreamId = new HashMap<>();
  private long totalBytes;

  /** Returns false for a new open segment that has to wait until offload shortens the chains. */
  public boolean admitsChange(Change change) {
    return totalBytes < MAX_BYTES
        || !(change instanceof Change.UpdateStream(ProposeChange proposal))
        || !(proposal.change() instanceof OpenSegment || proposal.change() instanceof PrepareRoll)
        || bytesByStreamId.getOrDefault(proposal.streamId(), 0) <= getReservedBytes();
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (totalBytes >= MAX_BYTES) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.OFFLOAD_STALLED,
              "the segments that are not offloaded have their limit of %d MiB of metadata, so rolls and takeovers wait."
                  .formatted(MAX_BYTES >> 20),
              "Restore the object store. Restart no node until offload resumes, unless that needs it."));
    }
  }

  void putStream(StreamMetadata stream) {
    int byteCount = 0;
    for (Segment segment : stream.chain()) {
      byteCount += SEGMENT_BYTES;
      for (Member member : segment.ensemble()) {
        byteCount += MEMBER_BYTES + member.targetId().length() + member.zone().length();
      }
    }
    totalBytes += byteCount - bytesByStreamId.getOrDefault(stream.streamId(), 0);
    bytesByStreamId.put(stream.streamId(), byteCount);
    if (stream.isDeleted() && byteCount == 0) {
      bytesByStreamId.remove(stream.streamId());
    }
  }

  private int getReservedBytes() {
    return Math.min(RESERVED_BYTES_PER_STREAM, MAX_RESERVED_BYTES / bytesByStreamId.size());
  }
}
