package io.orderbus.simulation.random;

import io.orderbus.broker.archive.InMemoryObjectStore;
import io.orderbus.broker.archive.InMemoryObjectStore.Fault;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.List;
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
}
