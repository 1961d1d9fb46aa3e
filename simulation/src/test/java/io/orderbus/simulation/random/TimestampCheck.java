package io.orderbus.simulation.random;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.simulated.SimulatedNetwork;
import java.util.HashMap;
import java.util.Map;

/**
 * Requires that each entry's timestamp lies between the true times of its append and of its
 * replication, as long as at most one clock has been wrong.
 */
final class TimestampCheck implements SimulatedNetwork.MessageObserver {
  private static final long TOLERANCE_MICROS = 2_000_000;

  private final SimulatedCluster cluster;
  private final ClockFaults clockFaults;
  private final Map<Integer, StreamHistory> streamsById = new HashMap<>();
  private final BatchReader batch = new BatchReader();

  TimestampCheck(SimulatedCluster cluster, ClockFaults clockFaults) {
    this.cluster = cluster;
    this.clockFaults = clockFaults;
    cluster
        .getStreams()
        .forEach(stream -> streamsById.put(cluster.getMetadata(stream).streamId(), stream));
  }

  @Override
  public void handleSend(String sourceHost, String destinationHost, Message message) {
    if (message instanceof StoreEntry store && clockFaults.isWithinFaultModel()) {
      Entry entry = store.entry();
      long timestampMicros = entry.getTimestampMicros();
      long minMicros = getAppendNanos(store.streamId(), entry) / 1000 - TOLERANCE_MICROS;
      long maxMicros = cluster.getTimeNanos() / 1000 + TOLERANCE_MICROS;
      cluster
          .getViolations()
          .check(
              timestampMicros >= minMicros && timestampMicros <= maxMicros,
              () ->
                  "%s gave index=%d of streamId=%d timestampMicros=%d, expected %d to %d"
                      .formatted(
                          sourceHost,
                          entry.getIndex(),
                          store.streamId(),
                          timestampMicros,
                          minMicros,
                          maxMicros));
    }
  }

  /** Returns when the first record of {@code entry} was appended, or 0 if that is unknown. */
  private long getAppendNanos(int streamId, Entry entry) {
    StreamHistory stream = streamsById.get(streamId);
    if (stream == null || entry.getType() != EntryType.DATA) {
      return 0;
    }
    ByteBuf body = entry.getBody();
    batch.reset(body);
    return batch.nextBatch() && batch.nextRecord()
        ? stream.getWrites().get(body.getInt(batch.getRecordIndex())).getAppendNanos()
        : 0;
  }
}
