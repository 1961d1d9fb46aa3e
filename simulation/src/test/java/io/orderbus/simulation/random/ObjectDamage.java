package io.orderbus.simulation.random;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An object that is deleted, corrupt or archived, with the record at {@code offset}. */
record ObjectDamage(StreamHistory stream, long offset, Runnable repair) {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectDamage.class);

  /** Damages one object of a random stream, unless it retains no offloaded record. */
  static Optional<ObjectDamage> damageObject(SimulatedCluster cluster, Sampler sampler) {
    StreamHistory stream = sampler.drawElement(cluster.getStreams());
    StreamMetadata metadata = cluster.getMetadata(stream);
    InMemoryObjectStore store = cluster.getObjectStore();
    List<ObjectKey> keys =
        store.getObjects().keySet().stream()
            .flatMap(text -> ObjectKey.parse(text).stream())
            .filter(key -> key.streamId() == metadata.streamId())
            .filter(key -> key.start().offset() >= metadata.getRetainedStart().offset())
            .filter(key -> key.start().offset() < key.end().offset())
            .filter(key -> key.end().index() <= metadata.offloadedIndex() + 1)
            .toList();
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    ObjectKey key = sampler.drawElement(keys);
    String text = key.toString();
    byte[] content = store.getObjects().get(text);
    int damageKind = sampler.drawInt(0, 2);
    LOG.info("{} {}", List.of("Deleting", "Archiving", "Corrupting").get(damageKind), key);
    switch (damageKind) {
      case 0 -> store.getObjects().remove(text);
      case 1 -> store.getArchivedKeys().add(text);
      default -> store.corruptObject(text, sampler.drawInt(0, content.length - 1));
    }
    Runnable repair =
        () -> {
          store.getArchivedKeys().remove(text);
          store.getObjects().put(text, content);
        };
    return Optional.of(new ObjectDamage(stream, key.start().offset(), repair));
  }
}
