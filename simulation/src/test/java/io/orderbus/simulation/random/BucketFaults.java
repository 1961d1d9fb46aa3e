package io.orderbus.simulation.random;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectStore;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults of the object store, and of one broker's access to it. */
final class BucketFaults {
  private static final Logger LOG = LoggerFactory.getLogger(BucketFaults.class);

  /** Below the store's shortest delay, so no object is confirmed between two polls. */
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SimulatedCluster cluster;
  private final Sampler sampler;

  BucketFaults(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
  }

  Cancellable breakObjectStore(double probability) {
    InMemoryObjectStore store = cluster.getObjectStore();
    store.setFault(
        sampler.drawElement(List.of(Fault.FAIL, Fault.HANG, Fault.LATE_PUT)), probability);
    return () -> store.setFault(Fault.NONE, 0);
  }

  Cancellable partitionBroker(ServerHost broker) {
    LOG.info("Cutting {} from the object store", broker);
    broker.setObjectStorePartitioned(true);
    return () -> broker.setObjectStorePartitioned(false);
  }

  /**
   * Restarts {@code broker} with an empty bucket, at another endpoint or behind the same one, and
   * requires that the bucket stays empty. One vote is permitted while no stream records the bucket,
   * since the election needs it.
   */
  Cancellable misconfigureBroker(ServerHost broker) {
    if (sampler.drawBoolean(0.3)
        && cluster.getStreams().stream()
            .anyMatch(
                stream ->
                    cluster.getMetadata(stream).findAttribute(RecordedBucket.class).isPresent())) {
      return alternateEndpoint(broker);
    }
    boolean hasOtherLocation = sampler.drawBoolean(0.5);
    LOG.info("Restarting {} with another bucket: hasOtherLocation={}", broker, hasOtherLocation);
    InMemoryObjectStore otherStore = cluster.createObjectStore();
    if (hasOtherLocation) {
      otherStore.setLocation("other");
    }
    List<Integer> identifyingStreamIds =
        cluster.getMetadata().getStreams().stream()
            .filter(stream -> stream.findAttribute(RecordedBucket.class).isPresent())
            .map(StreamMetadata::streamId)
            .toList();
    restartBroker(broker, _ -> otherStore.connect(broker.getEventLoop()));
    return () -> {
      // A deleted stream still records the bucket's location, but its objects are deleted too.
      boolean mayVote =
          identifyingStreamIds.stream()
              .noneMatch(
                  streamId ->
                      hasOtherLocation || cluster.getMetadata().findStream(streamId).isPresent());
      Set<String> keys = otherStore.getObjects().keySet();
      cluster
          .getViolations()
          .check(
              keys.size() <= (mayVote ? 1 : 0)
                  && keys.stream().allMatch(key -> key.contains(".vote-")),
              () -> "%s stored %s in a wrong bucket".formatted(broker, keys));
      restartBroker(broker, UnaryOperator.identity());
    };
  }

  /**
   * Restarts {@code broker} with an endpoint that sends some requests to a second server, which is
   * empty or a copy of the bucket.
   */
  private Cancellable alternateEndpoint(ServerHost broker) {
    boolean isCopy = sampler.drawBoolean(0.6);
    LOG.info("Restarting {} with an endpoint that alternates: isCopy={}", broker, isCopy);
    InMemoryObjectStore otherStore = cluster.createObjectStore();
    restartBroker(
        broker,
        store ->
            otherStore.shareEndpoint(
                store, broker.getEventLoop(), () -> cluster.getRandom().nextInt(3) == 0));
    if (isCopy) {
      otherStore.getObjects().putAll(cluster.getObjectStore().getObjects());
      followGeneration(otherStore);
    }
    return () -> restartBroker(broker, UnaryOperator.identity());
  }

  /**
   * Either of two equal servers can get the next generation, and the checks read the cluster's
   * store. So the two trade contents if the copy gets it, which only renames the servers.
   */
  private void followGeneration(InMemoryObjectStore copy) {
    String suffix = HexFormat.of().toHexDigits(cluster.getMetadata().getBucketGeneration().nonce());
    Predicate<String> isMarker = key -> key.contains("/-generations/") && key.endsWith(suffix);
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    boolean isInBucket = objects.keySet().stream().anyMatch(isMarker);
    boolean isInCopy = copy.getObjects().keySet().stream().anyMatch(isMarker);
    if (isInBucket == isInCopy) {
      cluster.schedule(POLL_NANOS, () -> followGeneration(copy));
    } else if (isInCopy) {
      LOG.info("The copy has become the cluster's bucket");
      Map<String, byte[]> originalObjects = new TreeMap<>(objects);
      objects.clear();
      objects.putAll(copy.getObjects());
      copy.getObjects().clear();
      copy.getObjects().putAll(originalObjects);
    }
  }

  /** Deletes the objects that identify the bucket, as a lifecycle rule does. */
  void deleteMarkers() {
    cluster.getObjectStore().getObjects().keySet().removeIf(key -> key.startsWith("."));
  }

  private static void restartBroker(ServerHost broker, UnaryOperator<ObjectStore> router) {
    broker.kill();
    broker.setObjectStoreRouter(router);
    broker.start();
  }
}
