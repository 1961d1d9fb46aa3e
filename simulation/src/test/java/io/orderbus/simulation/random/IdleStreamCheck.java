package io.orderbus.simulation.random;

import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static java.time.Duration.ofSeconds;

import io.orderbus.client.ProducerOptions;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;

/**
 * Breaks one class of an idle owner's links. No write reveals such a fault, but readers in every
 * zone must get the next record, and no live producer may time out.
 */
final class IdleStreamCheck {
  private static final List<FaultKind> FAULT_KINDS =
      List.of(FaultKind.CONTROLLER_CUT, FaultKind.BLOCKED_LISTEN_PORT, FaultKind.INBOUND_MTU);

  private static final Duration RESUME_TIMEOUT = ofSeconds(5);

  private IdleStreamCheck() {}

  /** Call it after the load has stopped, and all faults are healed. */
  static void verifyIdleStream(SimulatedCluster cluster, Sampler sampler, FaultInjector injector) {
    StreamHistory stream = sampler.drawElement(cluster.getStreams());
    List<ClientHost> clients = ZONES.stream().map(cluster::startClient).toList();
    ProducerOptions options = ProducerOptions.DEFAULT.withSessionTimeout(ofSeconds(2));
    List<RecordingProducer> producers =
        clients.stream()
            .map(
                client ->
                    client.openProducer(stream, client.getName(), /* usesCursor= */ false, options))
            .toList();
    List<RecordingReader> readers =
        clients.stream()
            .map(client -> client.openReader(stream, stream.getKnownEndOffset()))
            .toList();
    cluster.waitUntil(
        "the idle producers open",
        RESUME_TIMEOUT,
        () -> producers.stream().allMatch(RecordingProducer::isOpen));
    // The last write of an idle owner is the checkpoint after the opens.
    cluster.runFor(cluster.getConfig().tuning().checkpointInterval().plusMillis(100));

    FaultKind kind = sampler.drawElement(FAULT_KINDS);
    Cancellable fault = injector.injectFault(kind, cluster.getOwner(stream));
    Duration idleTime = Duration.ofNanos(sampler.drawNanos(2500, 3500));
    cluster.runFor(idleTime);
    List<Write> writes =
        producers.stream().map(producer -> producer.append(1, Write.MIN_RECORD_BYTES)).toList();
    cluster.waitUntil(
        "commits and tail reads of an idle stream during " + kind,
        RESUME_TIMEOUT.minus(idleTime),
        () ->
            writes.stream().allMatch(Write::isCommitted)
                && readers.stream().allMatch(RecordingReader::isAtEnd));
    for (RecordingProducer producer : producers) {
      cluster
          .getViolations()
          .check(
              producer.getWrites().getFirst().getWriteId().producerEpoch()
                  == producer.getProducer().getInitialPosition().producerEpoch(),
              () -> "the epoch of the idle %s ended during %s".formatted(producer, kind));
    }
    fault.cancel();
    clients.forEach(Host::kill);
  }
}
