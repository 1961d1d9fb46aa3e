package io.orderbus.simulation.random;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts overlapping faults at random times, and at the steps of takeovers and rolls. Each run
 * enables a random subset of the kinds: with all of them at once, the cluster is mostly down.
 */
final class FaultSchedule {
  /** How long after a heal a host that lost power may start. */
  static final int MAX_START_DELAY_MILLIS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final FaultInjector injector;
  private final List<Host> hosts;
  private final List<FaultKind> kinds = new ArrayList<>();
  private final List<Cancellable> activeFaults = new ArrayList<>();
  private final Set<Long> delayedCopyIds = new HashSet<>();
  private final int maxActiveCount;
  private final int maxDurationMillis;
  private final long meanIntervalNanos;
  private final double triggerProbability;
  private boolean stopped;

  FaultSchedule(
      SimulatedCluster cluster, Sampler sampler, FaultInjector injector, List<Host> hosts) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.injector = injector;
    this.hosts = hosts;
    for (int count = sampler.drawInt(2, 10); count > 0; count--) {
      kinds.add(sampler.drawElement(List.of(FaultKind.values())));
    }
    if (sampler.drawBoolean(0.4)) {
      kinds.addAll(Collections.nCopies(kinds.size() / 2, FaultKind.PARTIAL_SEND_AND_KILL));
    }
    if (sampler.drawBoolean(0.15)) {
      kinds.addAll(Collections.nCopies(kinds.size() / 2, FaultKind.KILL_DURING_SYNC));
    }
    maxActiveCount = sampler.drawInt(2, 6);
    maxDurationMillis = sampler.drawLogUniform(500, 4000);
    meanIntervalNanos = sampler.drawNanos(80, 700);
    triggerProbability = sampler.drawElement(List.of(0.0, 0.03, 0.1, 0.3));
    LOG.info(
        "Faults: kinds={}, maxActiveCount={}, triggerProbability={}",
        kinds,
        maxActiveCount,
        triggerProbability);
    cluster.getNetwork().addObserver(this::handleSend);
    if (sampler.drawBoolean(0.25)) {
      // Without offload, closed segments stay in the chain, and the targets spill.
      activeFaults.add(injector.injectFault(FaultKind.OBJECT_STORE, hosts.getFirst()));
    }
    scheduleFault();
  }

  /** Heals every fault, and runs the cluster until every process has started. */
  void healAllFaults() {
    LOG.info("Healing all faults");
    stopped = true;
    activeFaults.forEach(Cancellable::cancel);
    activeFaults.clear();
    cluster.runFor(Duration.ofMillis(MAX_START_DELAY_MILLIS));
    injector.restartHosts();
  }

  private void scheduleFault() {
    cluster.schedule(
        meanIntervalNanos * sampler.drawInt(0, 200) / 100,
        () -> {
          if (!stopped) {
            startFault(
                sampler.drawBoolean(0.3) ? injector.drawOwner() : sampler.drawElement(hosts));
            scheduleFault();
          }
        });
  }

  private void handleSend(String sourceHost, String destinationHost, Message message) {
    if (!stopped
        && message instanceof ProposeChange(_, _, StreamChange.AdvanceCopy advance)
        && isExtension(advance)
        && delayedCopyIds.add(advance.copy().segmentId())) {
      delayCopyProposal(advance.copy());
    }
    if (!stopped && isReconfigurationStep(message) && sampler.drawBoolean(triggerProbability)) {
      Host host = cluster.getHost(sampler.drawBoolean(0.65) ? sourceHost : destinationHost);
      cluster.schedule(1000L * sampler.drawLogUniform(10, 5000), () -> startFault(host));
    }
  }

  private boolean isExtension(StreamChange.AdvanceCopy advance) {
    return cluster.getMetadata().getStreams().stream()
        .anyMatch(stream -> stream.chain().contains(advance.copy()));
  }

  /** Leaves the proposal in the leader's log, while a failed member makes the owner copy again. */
  private void delayCopyProposal(Segment copy) {
    Optional<ServerHost> leader = cluster.findLeader();
    List<Cancellable> faults =
        Stream.concat(
                cluster.getServers(Role.CONTROLLER).stream()
                    .filter(controller -> !leader.equals(Optional.of(controller))),
                Stream.of(cluster.getServer(sampler.drawElement(copy.ensemble()).targetId())))
            .map(host -> injector.injectFault(FaultKind.PAUSE, host))
            .toList();
    activeFaults.addAll(faults);
    cluster.schedule(
        sampler.drawNanos(1000, 4000),
        () -> faults.stream().filter(activeFaults::remove).forEach(Cancellable::cancel));
  }

  private void startFault(Host host) {
    // The heal of a fault at a duplicate process would start that process again.
    if (stopped || activeFaults.size() >= maxActiveCount || !cluster.getHosts().contains(host)) {
      return;
    }
    FaultKind kind = sampler.drawElement(kinds);
    Cancellable fault = injector.injectFault(kind, host);
    activeFaults.add(fault);
    int minMillis = sampler.drawBoolean(0.25) ? 1 : 150;
    cluster.schedule(
        sampler.drawNanos(minMillis, maxDurationMillis),
        () -> {
          if (activeFaults.remove(fault)) {
            LOG.info("Healing {} at {}", kind, host);
            fault.cancel();
          }
        });
  }

  private static boolean isReconfigurationStep(Message message) {
    return switch (message) {
      case Message.Request(_, Command.FenceSegment _) -> true;
      case Message.Request(_, Command.ReadEntries read) -> read.urgent();
      case StoreEntry store -> store.entry().getIndex() == store.firstIndex();
      case ProposeChange proposal -> !(proposal.change() instanceof StreamChange.AdvanceWatermark);
      default -> false;
    };
  }
}
