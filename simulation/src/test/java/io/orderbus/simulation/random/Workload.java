package io.orderbus.simulation.random;

import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/** The streams and clients of a run: steady producers and tail readers, and random requests. */
final class Workload {
  private static final int MAX_EXTRA_READER_COUNT = 4;

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final List<ClientHost> clients;
  private final List<ProducerDriver> drivers = new ArrayList<>();
  private final Queue<RecordingReader> extraReaders = new ArrayDeque<>();
  private final long meanRequestIntervalNanos;
  private boolean producerChangesAllowed = true;
  private boolean stopped;

  Workload(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    IntStream.range(0, sampler.drawLogUniform(1, 3))
        .forEach(index -> cluster.createStream("stream-" + index));
    clients = SimulatedCluster.ZONES.stream().map(cluster::startClient).toList();
    for (StreamHistory stream : cluster.getStreams()) {
      for (int index = sampler.drawInt(1, 3); index > 0; index--) {
        drivers.add(
            new ProducerDriver(sampler, stream, "producer-" + index, sampler.drawElement(clients)));
      }
      clients.stream()
          .filter(_ -> sampler.drawBoolean(0.6))
          .forEach(client -> client.openReader(stream, 0));
    }
    meanRequestIntervalNanos = sampler.drawNanos(20, 200);
    scheduleRequest();
  }

  List<ClientHost> getClients() {
    return clients;
  }

  /** Returns the current instance of each producer name. */
  List<RecordingProducer> getProducers() {
    return drivers.stream().map(ProducerDriver::getInstance).toList();
  }

  /** Starts no more requests that fence a producer or end its epoch. */
  void stopProducerChanges() {
    producerChangesAllowed = false;
  }

  void stopRequests() {
    stopped = true;
  }

  private void scheduleRequest() {
    cluster.schedule(
        meanRequestIntervalNanos * sampler.drawInt(0, 200) / 100,
        () -> {
          if (!stopped) {
            drivers.forEach(ProducerDriver::restoreInstance);
            ClientHost client = sampler.drawElement(clients);
            if (client.isRunning()) {
              startRequest(client, sampler.drawElement(cluster.getStreams()));
            }
            scheduleRequest();
          }
        });
  }

  private void startRequest(ClientHost client, StreamHistory stream) {
    switch (sampler.drawInt(0, 9)) {
      case 0 -> {
        if (producerChangesAllowed) {
          sampler.drawElement(drivers).replaceInstance(client);
        }
      }
      case 1, 2, 3 -> queryOutcome(client, stream);
      case 4 -> openExtraReader(client, stream);
      default -> client.queryEndOffset(stream);
    }
  }

  /** Queries a write of any age, from one in flight to one that is offloaded. */
  private void queryOutcome(ClientHost client, StreamHistory stream) {
    List<Write> writes = stream.getWrites();
    if (!writes.isEmpty()) {
      Write write = writes.get(writes.size() - sampler.drawLogUniform(1, writes.size()));
      if (write.getWriteId() != null && (producerChangesAllowed || write.hasOutcome())) {
        client.queryOutcome(stream, write);
      }
    }
  }

  /** Opens a fast or slow reader anywhere from offset 0 to just beyond the end. */
  private void openExtraReader(ClientHost client, StreamHistory stream) {
    if (extraReaders.size() == MAX_EXTRA_READER_COUNT) {
      extraReaders.remove().close();
    }
    int maxOffset = (int) stream.getKnownEndOffset() + 3;
    RecordingReader reader =
        client.openReader(stream, maxOffset - sampler.drawLogUniform(1, maxOffset));
    extraReaders.add(
        reader.setPollRate(
            Duration.ofNanos(sampler.drawNanos(5, 500)), sampler.drawLogUniform(1, 1000)));
  }
}
