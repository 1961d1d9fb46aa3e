package io.orderbus.benchmark.aeron;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orderbus.benchmark.PeerClient;
import io.orderbus.benchmark.Threads;
import io.orderbus.rig.bus.AnswerListener;
import io.orderbus.rig.bus.BusProducer;
import io.orderbus.rig.bus.BusReader;
import io.orderbus.rig.workload.Zone;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Writes through one cluster session, and reads from the member in its zone. Thread-safe. */
final class AeronClient implements PeerClient {
  private final ClientRuntime runtime;
  private final Zone zone;
  private final ClusterSession session;

  AeronClient(ClientRuntime runtime, Zone zone) {
    this.runtime = runtime;
    this.zone = zone;
    session = new ClusterSession(runtime);
    runtime.sessions.add(session);
  }

  @Override
  public CompletableFuture<BusProducer> openProducer(
      String streamName, String producerName, AnswerListener listener) {
    AeronProducer producer = new AeronProducer(computeStreamId(streamName), listener);
    return session.addProducer(producer).thenApply(_ -> producer);
  }

  @Override
  public CompletableFuture<BusReader> openReader(String streamName, long fromOffset) {
    return Threads.callAsync(
        () -> new AeronReader(runtime, zone, computeStreamId(streamName), fromOffset));
  }

  /** The base offset of an empty batch is the end offset. */
  @Override
  public CompletableFuture<Long> getEndOffset(String streamName) {
    CompletableFuture<Long> endOffset = new CompletableFuture<>();
    openProducer(streamName, "", (_, offset) -> endOffset.complete(offset))
        .thenAccept(producer -> producer.tryAppendBatch(0, 0));
    return endOffset;
  }

  /** The cluster closes the session when its keep-alives stop. */
  @Override
  public void close() {
    runtime.sessions.remove(session);
  }

  private static long computeStreamId(String streamName) {
    return UUID.nameUUIDFromBytes(streamName.getBytes(UTF_8)).getMostSignificantBits();
  }
}
