package io.orderbus.simulation.random;

import io.orderbus.broker.archive.InMemoryObjectStore;
import io.orderbus.broker.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.archive.ObjectStore;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.List;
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

  Cancellable breakObjectStore() {
    InMemoryObjectStore store = cluster.getObjectStore();
    store.setFault(
        sampler.drawElement(List.of(Fault.FAIL, Fault.HANG, Fault.LATE_PUT)),
        sampler.drawElement(List.of(0.3, 1.0)));
    return () -> store.setFault(Fault.NONE, 0);
  }

  Cancellable partitionBroker(ServerHost broker) {
    LOG.info("Cutting {} from the object store", broker);
    broker.setObjectStorePartitioned(true);
    return () -> broker.setObjectStorePartitioned(false);
  }

  /** Restarts {@code broker} with an empty bucket, and requires that the bucket stays empty. */
  Cancellable misconfigureBroker(ServerHost broker) {
    if (!hasOffloaded()) {
      return Cancellable.NONE;
    }
    LOG.info("Restarting {} with another bucket", broker);
    InMemoryObjectStore otherStore = cluster.createObjectStore();
    restartBroker(broker, _ -> otherStore.connect(broker.getEventLoop()));
    return () -> {
      cluster
          .getViolations()
          .check(
              otherStore.getObjects().isEmpty(),
              () ->
                  "%s stored %s in a wrong bucket"
                      .formatted(broker, otherStore.getObjects().keySet()));
      restartBroker(broker, UnaryOperator.identity());
    };
  }

  /** Deletes the objects that identify the bucket, as a lifecycle rule does. */
  void deleteMarkers() {
    if (hasOffloaded()) {
      cluster.getObjectStore().getObjects().keySet().removeIf(key -> key.startsWith("."));
    }
  }

  /**
   * Before the first offload, another empty bucket equals the cluster's own without its markers.
   */
  private boolean hasOffloaded() {
    return cluster.getMetadata().getStreams().stream()
        .anyMatch(stream -> stream.offloadedIndex() > 0);
  }

  private static void restartBroker(ServerHost broker, UnaryOperator<ObjectStore> router) {
    broker.kill();
    broker.setObjectStoreRouter(router);
    broker.start();
  }
}
