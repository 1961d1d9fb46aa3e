package io.orderbus.simulation.random;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.client.Admin;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Changes one stream's retention at random, and checks each expiry and deletion against true time.
 * It copies the records that expire into the stream's history, so that the history stays complete.
 */
final class RetentionWorkload {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final List<ClientHost> clients;
  private final StreamHistory stream;
  private final BatchReader batch = new BatchReader();
  private StreamMetadata checkedMetadata;
  private boolean stopped;

  RetentionWorkload(SimulatedCluster cluster, Sampler sampler, List<ClientHost> clients) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.clients = clients;
    this.stream = sampler.drawElement(cluster.getStreams());
    this.checkedMetadata = cluster.getMetadata(stream);
  }

  void start() {
    cluster.getObjectStore().setDeletionObserver(this::checkDeletion);
    changeRetention();
    checkExpiry();
  }

  /** The checks read each object that expires, so they must end before one is damaged. */
  void stopExpiryChecks() {
    stopped = true;
  }

  private void changeRetention() {
    ClientHost client = sampler.drawElement(clients);
    if (client.isRunning()) {
      Admin admin = client.getClient().getAdmin();
      if (sampler.drawBoolean(0.1)) {
        admin.clearRetentionAsync(stream.getStreamName());
      } else {
        Duration maxAge = Duration.ofMillis(sampler.drawLogUniform(1000, 4000));
        admin.setRetentionAsync(stream.getStreamName(), maxAge);
      }
    }
    cluster.schedule(sampler.drawNanos(200, 10_000), this::changeRetention);
  }

  private void checkExpiry() {
    if (stopped || cluster.getMetadata().findStream(stream.getStreamName()).isEmpty()) {
      return; // The run ends by deleting it.
    }
    StreamMetadata previous = checkedMetadata;
    checkedMetadata = cluster.getMetadata(stream);
    LogPosition end = checkedMetadata.getRetainedStart();
    if (!end.equals(previous.getRetainedStart())) {
      // The setting may have changed since the last check, before or after the expiry.
      long maxAgeNanos = Math.min(getMaxAgeNanos(previous), getMaxAgeNanos(checkedMetadata));
      for (LogPosition next = previous.getRetainedStart(); next.index() < end.index(); ) {
        next = recordObject(next, end, maxAgeNanos);
      }
    }
    cluster.schedule(CHECK_INTERVAL_NANOS, this::checkExpiry);
  }

  /** Records the entries from {@code start} that one object has, and returns their end. */
  private LogPosition recordObject(LogPosition start, LogPosition end, long maxAgeNanos) {
    String prefix = ObjectKey.formatPrefix(cluster.getClusterId(), checkedMetadata.streamId());
    String startAfter = ObjectKey.formatStartAfter(prefix, start);
    for (Map.Entry<String, byte[]> object :
        cluster.getObjectStore().getObjects().subMap(startAfter, prefix + "~").entrySet()) {
      if (object.getKey().endsWith(".claim")) {
        continue;
      }
      ObjectKey key = ObjectKey.parse(object.getKey()).orElseThrow();
      if (key.start().index() <= start.index()) {
        ByteBuf entries =
            ArchivedObject.decodeEntries(key, Unpooled.wrappedBuffer(object.getValue()));
        while (entries.isReadable()) {
          Entry entry = Entry.read(entries);
          if (entry.getIndex() <= end.index()) {
            stream.recordExpiredEntry(entry, end);
          }
          if (entry.getType() == EntryType.DATA
              && entry.getIndex() >= start.index()
              && entry.getIndex() < end.index()) {
            recordEntry(entry, maxAgeNanos);
          }
        }
        return key.end();
      }
    }
    throw new AssertionError("no object has %s, which was retained until now".formatted(start));
  }

  private void recordEntry(Entry entry, long maxAgeNanos) {
    ByteBuf body = entry.getBody();
    long offset = entry.getBaseOffset();
    for (batch.reset(body); batch.nextBatch(); ) {
      while (batch.nextRecord()) {
        ByteBuffer payload =
            body.nioBuffer(batch.getRecordIndex(), batch.getRecordLength()).slice();
        stream.recordRead(offset++, payload);
        long ageNanos =
            cluster.getTimeNanos() - stream.getWrites().get(payload.getInt(0)).getAppendNanos();
        cluster
            .getViolations()
            .check(
                ageNanos >= maxAgeNanos,
                () ->
                    "entry index=%d expired at ageNanos=%d".formatted(entry.getIndex(), ageNanos));
      }
    }
  }

  /** Only the checkpoint at the start may lose an object, and only once it has one of its own. */
  private void checkDeletion(String text) {
    ObjectKey key = ObjectKey.parse(text).orElse(null);
    if (key == null) {
      return;
    }
    LogPosition start =
        cluster
            .getMetadata()
            .findStream(key.streamId())
            .map(StreamMetadata::getRetainedStart)
            .orElse(null);
    if (start == null || key.end().index() <= start.index()) {
      return;
    }
    var checkpointKey =
        new ObjectKey(
            key.clusterId(),
            key.streamId(),
            start,
            new LogPosition(start.index() + 1, start.offset()));
    cluster
        .getViolations()
        .check(
            key.end().equals(checkpointKey.end())
                && cluster.getObjectStore().getObjects().containsKey(checkpointKey.toString()),
            () -> "%s is deleted, and the retained start is %s".formatted(key, start));
  }

  private static long getMaxAgeNanos(StreamMetadata metadata) {
    long maxAgeMillis = metadata.getRetention().maxAgeMillis();
    return maxAgeMillis == Retention.FOREVER
        ? Long.MAX_VALUE
        : TimeUnit.MILLISECONDS.toNanos(maxAgeMillis);
  }
}
