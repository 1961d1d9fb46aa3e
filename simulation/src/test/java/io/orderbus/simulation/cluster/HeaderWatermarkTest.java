package io.orderbus.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A blocked takeover offloads up to a segment header, at whose index the log has no checkpoint. */
final class HeaderWatermarkTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int ROW_COUNT = 5;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          ClusterConfig.DEFAULT.withTuning(
              BrokerTuning.DEFAULT.withProducerLimits(ROW_COUNT, Duration.ZERO)));
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost host = cluster.startClient("a");
  private final OrderbusClient client = host.getClient();

  @Test
  void retentionOfAStreamWithProducerPagesMarksOnlyACheckpoint() {
    evictProducers();
    RecordingProducer producer =
        host.openProducer(stream, "gateway").startLoad(Duration.ofMillis(50), 1, 20);
    long headerIndex = offloadToHeaderInBlockedTakeover();
    assertThat(readLastEntryType(headerIndex)).isEqualTo(EntryType.DATA);
    var change = client.getAdmin().setRetentionAsync("orders", Duration.ofSeconds(1));
    cluster.waitUntil(
        "the retention", TIMEOUT, () -> getMetadata().getRetention().maxAgeMillis() == 1000);

    setSyncFailing(false);
    discardUploadsAfter(Long.MAX_VALUE);

    // The confirmation needs targets whose disks work.
    cluster.waitForResult("the confirmation", TIMEOUT, change);
    cluster.waitUntil(
        "an expiry beyond the header",
        TIMEOUT,
        () -> getMetadata().getRetainedStart().index() > headerIndex);
    long expiryNanos = cluster.getTimeNanos();
    cluster.waitUntil("an acknowledgement", TIMEOUT, () -> producer.hasAckSince(expiryNanos));
  }

  /** Returns the index of the header, which the watermark then has. */
  private long offloadToHeaderInBlockedTakeover() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    cluster.runFor(Duration.ofMillis(500));
    restartOwner();
    long headerIndex = getMetadata().findOpenSegment().orElseThrow().startIndex() - 1;
    setSyncFailing(true);
    restartOwner();
    discardUploadsAfter(headerIndex);
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    cluster.waitUntil(
        "a watermark at the header", TIMEOUT, () -> getMetadata().offloadedIndex() == headerIndex);
    assertThat(getMetadata().isTakeoverComplete()).isFalse();
    return headerIndex;
  }

  /** The watermark would pass the header if a later object were stored first. */
  private void discardUploadsAfter(long lastIndex) {
    cluster
        .getObjectStore()
        .setPutObserver(
            text -> {
              if (ObjectKey.parse(text)
                  .filter(key -> key.start().index() > lastIndex)
                  .isPresent()) {
                cluster.getObjectStore().getObjects().remove(text);
              }
            });
  }

  private void evictProducers() {
    for (int index = 0; index < 2 * ROW_COUNT; index++) {
      Producer job =
          cluster.waitForResult(
              "open", TIMEOUT, client.openProducerAsync("orders", "job-" + index));
      cluster.waitForResult("close", TIMEOUT, job.closeAsync());
    }
  }

  private void restartOwner() {
    ServerHost owner = cluster.getOwner(stream);
    owner.kill();
    owner.start();
    cluster.runFor(Duration.ofMillis(500));
  }

  private void setSyncFailing(boolean isFailing) {
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      target.getDisk().setSyncFailing(isFailing);
    }
  }

  private StreamMetadata getMetadata() {
    return cluster.getMetadata(stream);
  }

  /** Returns the type of the entry at {@code lastIndex}, with which an object must end. */
  private EntryType readLastEntryType(long lastIndex) {
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    ObjectKey key =
        objects.keySet().stream()
            .flatMap(text -> ObjectKey.parse(text).stream())
            .filter(candidate -> candidate.end().index() == lastIndex + 1)
            .findFirst()
            .orElseThrow();
    ByteBuf entries =
        ArchivedObject.decodeEntries(key, Unpooled.wrappedBuffer(objects.get(key.toString())));
    Entry entry = Entry.read(entries);
    while (entries.isReadable()) {
      entry = Entry.read(entries);
    }
    return entry.getType();
  }
}
