package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.Command.CompleteDeletion;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Deleting;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Link;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Fences the open segment of each stream that is being deleted, and then completes the deletion.
 * Its last owner may be cut off from the controllers, and would otherwise go on committing. Every
 * broker does this, so any one that reaches the targets suffices. See journal/deletion-fence.md.
 */
final class DeletionFences {
  private final BrokerContext broker;
  private final Map<Integer, Fence> fencesByStreamId = new TreeMap<>();

  DeletionFences(BrokerContext broker) {
    this.broker = broker;
  }

  void handleMetadataUpdate(MetadataUpdate update) {
    for (StreamMetadata stream : update.streams()) {
      if (stream.isDeleting()) {
        fencesByStreamId.computeIfAbsent(stream.streamId(), _ -> new Fence(stream)).sendRequests();
      } else {
        fencesByStreamId.remove(stream.streamId());
      }
    }
  }

  void retryRequests() {
    fencesByStreamId.values().forEach(Fence::sendRequests);
  }

  private final class Fence {
    private final StreamMetadata stream;
    private final Set<String> unfencedTargetIds = new TreeSet<>();
    private final Set<String> pendingTargetIds = new HashSet<>();
    private boolean isCompletionPending;

    Fence(StreamMetadata stream) {
      this.stream = stream;
      stream
          .findOpenSegment()
          .ifPresent(
              segment ->
                  segment.ensemble().forEach(member -> unfencedTargetIds.add(member.targetId())));
    }

    void sendRequests() {
      List<String> targetIds =
          unfencedTargetIds.stream()
              .filter(targetId -> !broker.metadata().isLost(targetId))
              .toList();
      if (targetIds.size() >= Segment.QUORUM) {
        targetIds.forEach(this::fenceTarget);
      } else if (!isCompletionPending) {
        isCompletionPending = true;
        boolean deleteObjects = stream.findAttribute(Deleting.class).orElseThrow().deleteObjects();
        broker
            .controllers()
            .call(
                new CompleteDeletion(stream.version(), stream.streamId(), deleteObjects),
                _ -> isCompletionPending = false);
      }
    }

    /**
     * The reply of any run counts, because a restarted target stores nothing of earlier segments.
     */
    private void fenceTarget(String targetId) {
      if (!pendingTargetIds.add(targetId)) {
        return;
      }
      Link link = broker.targets().getTarget(targetId).getLink();
      link.call(
          new FenceSegment(stream.streamId(), stream.epoch(), stream.getOpenSegmentId()),
          Target.REQUEST_TIMEOUT_NANOS,
          result -> {
            pendingTargetIds.remove(targetId);
            if (result instanceof Result.SegmentStatus) {
              unfencedTargetIds.remove(targetId);
              sendRequests();
            }
          });
    }
  }
}
