package io.orderbus.simulation.cluster;

import io.orderbus.simulation.history.ReadTrace;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;

/** The checks at the end of a run, which need a cluster that can serve every client again. */
final class FinalCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CONCURRENT_QUERY_COUNT = 32;

  private final SimulatedCluster cluster;
  private final List<RecordingProducer> producers;
  private final List<RecordingReader> readers;
  private final List<TracingReader> tracingReaders;

  FinalCheck(
      SimulatedCluster cluster,
      List<RecordingProducer> producers,
      List<RecordingReader> readers,
      List<TracingReader> tracingReaders) {
    this.tracingReaders = tracingReaders;
    this.cluster = cluster;
    this.producers = producers;
    this.readers = readers;
  }

  /**
   * Requires that each open producer resolves its own writes, that a query resolves each other
   * write, that each open reader reaches the end, and that a read from offset 0 agrees with all.
   */
  void verifyHistories() {
    producers.forEach(RecordingProducer::stopLoad);
    for (RecordingProducer producer : producers) {
      cluster.waitUntil(producer + " resolves its writes", TIMEOUT, producer::isSettled);
    }
    ClientHost client =
        cluster.startClient(cluster.getOwner(cluster.getStreams().getFirst()).getZone());
    for (StreamHistory stream : cluster.getStreams()) {
      resolveWrites(client, stream);
      cluster.waitForResult(
          "end offset of " + stream.getStreamName(), TIMEOUT, client.queryEndOffset(stream));
      client.openReader(stream, 0);
    }
    readers.removeIf(RecordingReader::isClosed);
    readers.forEach(RecordingReader::pollWithoutLimit);
    for (RecordingReader reader : List.copyOf(readers)) {
      cluster.waitUntil(
          reader + " reaches the end", TIMEOUT, () -> reader.isAtEnd() || reader.isClosed());
    }
    cluster.getStreams().forEach(StreamHistory::checkComplete);
    verifyTraces(client);
    cluster.getViolations().throwFirstFailure();
    client.kill();
  }

  /** Requires that each reader with options catches up, and agrees with a replay of everything. */
  private void verifyTraces(ClientHost client) {
    tracingReaders.removeIf(TracingReader::isClosed);
    tracingReaders.forEach(TracingReader::pollWithoutLimit);
    for (TracingReader reader : List.copyOf(tracingReaders)) {
      cluster.waitUntil(
          reader + " catches up", TIMEOUT, () -> reader.isCaughtUp() || reader.isClosed());
    }
    for (StreamHistory stream : cluster.getStreams()) {
      if (stream.hasTraces()) {
        ReadTrace replay = client.replayStream(stream, TIMEOUT);
        // Lets the history learn of an expiry that the brokers already know.
        cluster.runFor(Duration.ofMillis(10));
        stream.checkTraces(replay);
      }
    }
  }

  private void resolveWrites(ClientHost client, StreamHistory stream) {
    stream.getWrites().stream()
        .filter(write -> write.getWriteId() != null && !write.isDecided())
        .gather(Gatherers.windowFixed(MAX_CONCURRENT_QUERY_COUNT))
        .forEach(
            writes -> {
              writes.forEach(write -> client.queryOutcome(stream, write));
              cluster.waitUntil(
                  "outcomes from " + writes.getFirst(),
                  TIMEOUT,
                  () -> writes.stream().allMatch(Write::isDecided));
            });
  }
}
