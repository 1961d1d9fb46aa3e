package io.orderbus.simulation.history;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.message.TargetMessage.SyncedList;
import io.orderbus.transport.simulated.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** Learns from the messages between owners and targets which zones have synced each write. */
public final class SyncObserver implements SimulatedNetwork.MessageObserver {
  private record Replica(String targetId, int streamId, long segmentId) {}

  private record Call(String brokerId, String targetId, long requestId) {}

  private final IntFunction<StreamHistory> historiesByStreamId;
  private final UnaryOperator<String> zonesByHost;
  private final BatchReader batchReader = new BatchReader();

  /** By entry index: the zone sets of the writes that were sent and are not reported as synced. */
  private final Map<Replica, NavigableMap<Long, List<Set<String>>>> pendingEntries =
      new HashMap<>();

  /** A fence's reply also reports the synced index, as no notice reaches an owner that is gone. */
  private final Map<Call, Replica> fencedReplicas = new HashMap<>();

  public SyncObserver(
      IntFunction<StreamHistory> historiesByStreamId, UnaryOperator<String> zonesByHost) {
    this.historiesByStreamId = historiesByStreamId;
    this.zonesByHost = zonesByHost;
  }

  @Override
  public void handleSend(String sourceHost, String destinationHost, Message message) {
    if (message instanceof StoreEntry store
        && store.entry().getType() == EntryType.DATA
        && historiesByStreamId.apply(store.streamId()) != null) {
      getPendingEntries(new Replica(destinationHost, store.streamId(), store.segmentId()))
          .put(store.entry().getIndex(), getZoneSets(store));
    } else if (message instanceof StoreEntry store
        && store.entry().getType() == EntryType.PRODUCER_OPENED
        && historiesByStreamId.apply(store.streamId()) != null) {
      ProducerState state = ProducerState.CODEC.decode(store.entry().getBody());
      historiesByStreamId
          .apply(store.streamId())
          .recordOpenEntry(state.getNewestEpoch().producerEpoch(), store.entry().getIndex());
    } else if (message instanceof SyncedList notices) {
      notices.forEachNotice(
          (streamId, segmentId, index) ->
              handleSend(sourceHost, destinationHost, new Synced(streamId, segmentId, index)));
    } else if (message instanceof Synced synced) {
      recordSync(
          new Replica(sourceHost, synced.streamId(), synced.segmentId()), synced.syncedIndex());
    } else if (message instanceof Request(long requestId, FenceSegment fence)) {
      fencedReplicas.put(
          new Call(sourceHost, destinationHost, requestId),
          new Replica(destinationHost, fence.streamId(), fence.segmentId()));
    } else if (message instanceof Response(long requestId, SegmentStatus status)) {
      Replica replica = fencedReplicas.remove(new Call(destinationHost, sourceHost, requestId));
      if (replica != null) {
        recordSync(replica, status.lastIndex());
      }
    }
  }

  private void recordSync(Replica replica, long syncedIndex) {
    var entries = getPendingEntries(replica).headMap(syncedIndex, true);
    String zone = zonesByHost.apply(replica.targetId());
    entries.values().forEach(zoneSets -> zoneSets.forEach(zones -> zones.add(zone)));
    entries.clear();
  }

  private NavigableMap<Long, List<Set<String>>> getPendingEntries(Replica replica) {
    return pendingEntries.computeIfAbsent(replica, _ -> new TreeMap<>());
  }

  private List<Set<String>> getZoneSets(StoreEntry store) {
    List<Write> writes = historiesByStreamId.apply(store.streamId()).getWrites();
    List<Set<String>> zoneSets = new ArrayList<>();
    ByteBuf body = store.entry().getBody();
    long offset = store.entry().getBaseOffset();
    batchReader.reset(body);
    while (batchReader.nextBatch()) {
      for (; batchReader.nextRecord(); offset++) {
        int index = batchReader.getRecordIndex();
        if (body.getInt(index + Integer.BYTES) == 0) {
          zoneSets.add(
              writes
                  .get(body.getInt(index))
                  .syncedZonesByOffset
                  .computeIfAbsent(offset, _ -> new TreeSet<>()));
        }
      }
    }
    return zoneSets;
  }
}
