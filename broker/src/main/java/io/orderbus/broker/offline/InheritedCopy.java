package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.protocol.metadata.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One of the {@link OriginCopies} that a restore stores again under {@code key}. A stream that ends
 * in an earlier origin no longer names the later clusters, so it cannot read their copies. No
 * cluster reads the entries in a bundle either.
 */
public record InheritedCopy(Summary source, String key) {
  /** Returns those that {@code restored} and its {@code snapshots} need. */
  static List<InheritedCopy> listCopies(
      OriginCopyBucket old, StreamDescriptor restored, List<Snapshot> snapshots) {
    int streamId = restored.streamId();
    List<String> namedIds =
        OriginCopies.of(restored.clusterId(), streamId, restored.origins()).clusterIds();
    String destination = OriginCopies.formatDirectory(restored.clusterId(), streamId);
    Map<String, InheritedCopy> copiesByKey = new TreeMap<>();
    for (String clusterId : old.copies().clusterIds()) {
      if (!namedIds.contains(clusterId)) {
        String directory = OriginCopies.formatDirectory(clusterId, streamId);
        for (Summary source : old.bucket().listObjects(directory, directory).toList()) {
          String key = source.key().substring(directory.length());
          if (isNeeded(key, restored, snapshots)) {
            copiesByKey.put(key, new InheritedCopy(source, destination + key));
          }
        }
      }
    }
    for (Summary source : BundleBucket.listBundledObjects(old.bucket(), streamId)) {
      if (isNeeded(source.key(), restored, List.of())) {
        copiesByKey.put(source.key(), new InheritedCopy(source, destination + source.key()));
      }
    }
    return List.copyOf(copiesByKey.values());
  }

  void storeCopy(Bucket bucket) {
    ByteBuf content = bucket.readObject(source, bytes -> Unpooled.copiedBuffer(bytes));
    bucket.writeObject(key, content);
    content.release();
  }

  private static boolean isNeeded(String key, StreamDescriptor restored, List<Snapshot> snapshots) {
    return ObjectKey.parse(key)
            .filter(entries -> entries.end().index() > restored.start().index())
            .filter(
                entries ->
                    restored.listRetainedRanges().stream()
                        .anyMatch(range -> range.contains(entries)))
            .isPresent()
        || snapshots.stream()
            .map(
                snapshot ->
                    SnapshotObjects.formatPartPrefix(
                        snapshot.clusterId(), restored.streamId(), snapshot.getId()))
            .anyMatch(key::startsWith);
  }
}
