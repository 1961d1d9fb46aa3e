package io.orderbus.simulation.random;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Requires that the bucket alone names each offloaded stream, and has all its retained records. */
public final class BucketCheck {
  private BucketCheck() {}

  static void verifyBucket(SimulatedCluster cluster) {
    List<StreamReport> reports =
        new MapBucket(cluster.getObjectStore().getObjects()).verifyCluster(cluster.getClusterId());
    for (StreamHistory stream : cluster.getStreams()) {
      cluster
          .getViolations()
          .check(
              stream.getKnownEndOffset() == 0
                  || reports.stream().anyMatch(report -> isComplete(report, stream)),
              () -> "the bucket lacks a part of %s: %s".formatted(stream.getStreamName(), reports));
    }
    cluster.getViolations().throwFirstFailure();
  }

  /** Returns whether {@code objects} has each stream's own retained entries up to its watermark. */
  public static boolean hasCountedObjects(SimulatedCluster cluster, Map<String, byte[]> objects) {
    List<ObjectKey> keys =
        objects.keySet().stream()
            .flatMap(text -> ObjectKey.parse(text).stream())
            .sorted(Comparator.comparingLong(key -> key.start().index()))
            .toList();
    return cluster.getMetadata().getStreams().stream()
        .allMatch(stream -> findFirstMissingIndex(stream, keys) > stream.offloadedIndex());
  }

  private static long findFirstMissingIndex(StreamMetadata stream, List<ObjectKey> keys) {
    long index = stream.getRetainedStart().index();
    for (Origin origin : stream.getOrigins()) {
      index = Math.max(index, origin.getNextStart().index());
    }
    for (ObjectKey key : keys) {
      if (key.streamId() == stream.streamId() && key.start().index() <= index) {
        index = Math.max(index, key.end().index());
      }
    }
    return index;
  }

  private static boolean isComplete(StreamReport report, StreamHistory stream) {
    long endOffset = stream.getKnownEndOffset();
    // Uploads of the control entries after the last record can still be pending.
    return report.name().equals(stream.getStreamName())
        && report.endOffset() == endOffset
        && report.problems().stream()
            .allMatch(
                problem ->
                    problem.kind() == Problem.Kind.GAP && problem.startOffset() == endOffset);
  }
}
