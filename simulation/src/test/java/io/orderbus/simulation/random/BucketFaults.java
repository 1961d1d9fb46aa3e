package io.orderbus.simulation.random;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectStore;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults of the object store, and of one broker's access to it. */
final class BucketFaults {
  private static final Logger LOG = LoggerFactory.getLogger(BucketFaults.class);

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

  /** Restarts {@code broker} with an endpoint that sends some requests to an empty server. */
  private Cancellable alternateEndpoint(ServerHost broker) {
    LOG.info("Restarting {} with an endpoint that alternates between two servers", broker);
    InMemoryObjectStore otherStore = cluster.createObjectStore();
    restartBroker(
        broker,
        store ->
            otherStore.shareEndpoint(
                store, broker.getEventLoop(), () -> cluster.getRandom().nextInt(3) == 0));
    return () -> restartBroker(broker, UnaryOperator.identity());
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
