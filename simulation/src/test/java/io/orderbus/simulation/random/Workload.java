package io.orderbus.simulation.random;

import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;

/** The streams and clients of a run: steady producers and tail readers, and random requests. */
final class Workload {
  /** A stream's epoch, and when it was first observed. */
  private record OwnerTerm(int epoch, long startNanos) {}

  private static final Duration SESSION_END_TIMEOUT =
      Duration.ofMillis(ProducerDriver.MAX_SESSION_TIMEOUT_MILLIS + 500);

  /** The rates fall when the load stops, so balancing can move a stream for several rounds. */
  private static final Duration BALANCING_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_EXTRA_READER_COUNT = 4;
  private static final int JOB_NAME_COUNT = 16;

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final List<ClientHost> clients;
  private final List<ProducerDriver> drivers = new ArrayList<>();
  private final Queue<RecordingReader> extraReaders = new ArrayDeque<>();
  private final Queue<TracingReader> tracingReaders = new ArrayDeque<>();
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
            new ProducerDriver(
                sampler,
                stream,
                "producer-" + index,
                sampler.drawElement(clients),
                index % 2 == 1 && cluster.getMetadata().getFeatureLevel() >= 4));
      }
      clients.stream()
          .filter(_ -> sampler.drawBoolean(0.6))
          .forEach(client -> client.openReader(stream, 0));
      sampler.drawElement(clients).openReader(stream, addFilter(ReaderOptions.fromOffset(0)));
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

  /** Powers off the clients, and requires that only the epochs with a session timeout end. */
  void verifySessionTimeouts() {
    clients.forEach(Host::powerOff);
    ClientHost observer = cluster.startClient(SimulatedCluster.ZONES.getFirst());
    cluster.getStreams().forEach(stream -> observer.replayStream(stream, Duration.ofSeconds(60)));
    Map<StreamHistory, OwnerTerm> uncheckedStreams = new LinkedHashMap<>();
    cluster.getStreams().forEach(stream -> uncheckedStreams.put(stream, observeOwner(stream)));
    cluster.waitUntil(
        "each idle stream keeps one owner for a session timeout",
        BALANCING_TIMEOUT,
        () -> {
          uncheckedStreams.entrySet().removeIf(this::checkSessionsIfDue);
          return uncheckedStreams.isEmpty();
        });
    cluster.getViolations().throwFirstFailure();
  }

  /** A new owner resets the timers of its stream, so each stream has its own deadline. */
  private boolean checkSessionsIfDue(Map.Entry<StreamHistory, OwnerTerm> entry) {
    OwnerTerm current = observeOwner(entry.getKey());
    if (current.epoch() != entry.getValue().epoch()) {
      entry.setValue(current);
    }
    if (current.startNanos() - entry.getValue().startNanos() < SESSION_END_TIMEOUT.toNanos()) {
      return false;
    }
    drivers.stream()
        .filter(driver -> driver.getInstance().getStream().equals(entry.getKey()))
        .forEach(this::checkLastEvent);
    return true;
  }

  private OwnerTerm observeOwner(StreamHistory stream) {
    return new OwnerTerm(cluster.getMetadata(stream).epoch(), cluster.getTimeNanos());
  }

  private void checkLastEvent(ProducerDriver driver) {
    ProducerEvent last = driver.getInstance().getStream().getLastEvent(driver.getProducerName());
    cluster
        .getViolations()
        .check(
            driver.hasSessionTimeout()
                ? last.isSessionEnd()
                : last.type() != ProducerEvent.Type.SESSION_TIMEOUT,
            () -> "the last event of the silent %s is %s".formatted(driver.getInstance(), last));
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
    switch (sampler.drawInt(0, 10)) {
      case 0 -> {
        if (producerChangesAllowed) {
          sampler.drawElement(drivers).replaceInstance(client);
        }
      }
      case 10 -> runJob(client, stream);
      case 1, 2, 3 -> queryOutcome(client, stream);
      case 4 -> openExtraReader(client, stream);
      case 5, 6 -> openTracingReader(client, stream);
      default -> client.queryEndOffset(stream);
    }
  }

  /** Uses a producer name briefly, so that a small producer table evicts and reloads rows. */
  private void runJob(ClientHost client, StreamHistory stream) {
    if (!producerChangesAllowed) {
      return;
    }
    String name = "job-" + sampler.drawInt(1, JOB_NAME_COUNT);
    RecordingProducer job =
        client
            .openProducer(stream, name, /* usesCursor= */ true, ProducerOptions.DEFAULT)
            .startLoad(Duration.ofMillis(20), 1, Write.MIN_RECORD_BYTES);
    client.getEventLoop().schedule(sampler.drawNanos(20, 200), job::close);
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

  /** Opens a fast or slow reader at an offset, at a past or future time, or at the end. */
  private void openTracingReader(ClientHost client, StreamHistory stream) {
    if (tracingReaders.size() == MAX_EXTRA_READER_COUNT) {
      tracingReaders.remove().close();
    }
    ReaderOptions start =
        switch (sampler.drawInt(0, 3)) {
          case 0 -> ReaderOptions.fromEnd();
          case 1 ->
              ReaderOptions.fromOffset(sampler.drawInt(0, (int) stream.getKnownEndOffset() + 3));
          default ->
              ReaderOptions.fromTime(Instant.EPOCH.plus(drawTimeMicros(stream), ChronoUnit.MICROS));
        };
    tracingReaders.add(
        client
            .openReader(stream, addFilter(start))
            .setPollRate(
                Duration.ofNanos(sampler.drawNanos(5, 500)), sampler.drawLogUniform(1, 1000)));
  }

  /** Returns a time at, next to, or after the timestamp of some record or event. */
  private long drawTimeMicros(StreamHistory stream) {
    List<Long> timestamps = stream.getKnownTimestampsMicros();
    long timestampMicros =
        timestamps.isEmpty()
            ? 0
            : timestamps.get(timestamps.size() - sampler.drawLogUniform(1, timestamps.size()));
    return timestampMicros + sampler.drawElement(List.of(-1, 0, 0, 1, 500_000));
  }

  private ReaderOptions addFilter(ReaderOptions start) {
    ReaderOptions options = sampler.drawBoolean(0.5) ? start.withProducerEvents() : start;
    // No record has the highest tag.
    long[] tags =
        IntStream.range(0, sampler.drawInt(0, 2))
            .mapToLong(_ -> sampler.drawInt(0, Write.TAG_COUNT))
            .toArray();
    return tags.length == 0 ? options : options.withTags(tags);
  }
}
