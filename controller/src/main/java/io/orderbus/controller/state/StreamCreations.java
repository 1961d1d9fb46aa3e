package io.orderbus.controller.state;

import io.orderbus.protocol.metadata.DroppedTombstones;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The last assigned stream id, and the nonce that created each stream or tombstone. */
public final class StreamCreations {
  /** An immutable copy. Its size follows the streams and tombstones, and not the ids. */
  public record Snapshot(int lastStreamId, List<Creation> creations) {
    public static final Snapshot NONE = new Snapshot(0, List.of());
  }

  /** The nonce of the command that created {@code streamId}. */
  public record Creation(int streamId, long nonce) {}

  private final Map<Integer, Creation> creationsByStreamId = new LinkedHashMap<>();
  private int lastStreamId;

  int getLastStreamId() {
    return lastStreamId;
  }

  /** Returns 0 for a stream that no client has created in this cluster. */
  long getNonce(int streamId) {
    Creation creation = creationsByStreamId.get(streamId);
    return creation == null ? 0 : creation.nonce;
  }

  /** Assigns the next id. */
  void addCreation(long nonce) {
    lastStreamId = Math.incrementExact(lastStreamId);
    if (nonce != 0) {
      creationsByStreamId.put(lastStreamId, new Creation(lastStreamId, nonce));
    }
  }

  void raiseLastStreamId(int streamId) {
    lastStreamId = Math.max(lastStreamId, streamId);
  }

  void removeCreations(DroppedTombstones dropped) {
    creationsByStreamId.keySet().removeIf(dropped::containsId);
  }

  /** Returns the nonce of each id from 1 on, which is the form of feature level 3. */
  List<Long> listAllNonces() {
    return IntStream.rangeClosed(1, lastStreamId).mapToObj(this::getNonce).toList();
  }

  Snapshot createSnapshot() {
    return new Snapshot(lastStreamId, List.copyOf(creationsByStreamId.values()));
  }

  void installSnapshot(StateSnapshot snapshot) {
    creationsByStreamId.clear();
    lastStreamId = snapshot.creations().lastStreamId;
    snapshot
        .creations()
        .creations
        .forEach(creation -> creationsByStreamId.put(creation.streamId, creation));
    snapshot.creationNonces().forEach(this::addCreation);
  }
}
