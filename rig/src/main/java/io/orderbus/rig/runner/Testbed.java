package io.orderbus.rig.runner;

import io.orderbus.rig.environment.CoreSet;
import io.orderbus.rig.environment.Disk;
import io.orderbus.rig.environment.Host;
import io.orderbus.rig.environment.LinkCondition;
import io.orderbus.rig.environment.Machine;
import io.orderbus.rig.environment.VirtualNetwork;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Topology;
import io.orderbus.rig.workload.Zone;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The named machines of one run, in their zones, and the faults on them. Only changes of the links
 * are thread-safe.
 */
final class Testbed {

  private final Topology topology;
  private final Path logDirectory;
  private final RunLog log;
  private final VirtualNetwork network;
  private final Map<String, FaultableProcess> processesByName = new LinkedHashMap<>();
  private final Map<Host, Zone> probeZones = new HashMap<>();
  private final List<ActiveFault> networkFaults = new ArrayList<>();

  // The machines of the second region, and its distance.
  private Set<String> remoteNames = Set.of();
  private long regionRoundTripNanos;

  /** The machines that reach only each other. */
  private Set<String> isolatedNames = Set.of();

  Testbed(Topology topology, Path runDirectory, Path logDirectory, RunLog log) {
    this.topology = topology;
    this.logDirectory = logDirectory;
    this.log = log;
    network = new VirtualNetwork(runDirectory);
  }

  /**
   * Adds a machine whose process is not started. Call {@link #updateLinks()} after the last one.
   *
   * @param zone null for no zone
   * @param isExitAllowed says whether the process may exit by itself, now, with that exit code
   */
  Machine addMachine(
      String name,
      @Nullable Zone zone,
      Path parentDirectory,
      DiskRequirements requirements,
      IntPredicate isExitAllowed) {
    Disk disk = new Disk(parentDirectory.resolve(name));
    if (requirements.powerLoss()) {
      disk.enablePowerLoss();
    }
    if (requirements.syncDelay()) {
      disk.enableSyncDelay();
    }
    Path logFile = logDirectory.resolve(name + ".log");
    Machine machine =
        new Machine(
            network,
            network.addHost(name),
            disk,
            logFile,
            exitCode -> {
              if (!isExitAllowed.test(exitCode)) {
                log.addError(name + " exited by itself with code " + exitCode, logFile);
              }
            });
    processesByName.put(name, new FaultableProcess(machine, zone, requirements, log));
    return machine;
  }

  /** Adds a host without a process, which has the delays of {@code zone} and meets no fault. */
  Host addProbeHost(Zone zone) {
    Host host = network.addHost("probe-" + zone);
    probeZones.put(host, zone);
    return host;
  }

  /** Puts these machines in a second region. Call it before {@link #updateLinks()}. */
  void setRemoteRegion(Set<String> names, long roundTripNanos) {
    remoteNames = names;
    regionRoundTripNanos = roundTripNanos;
    network.enlargeBuffers();
  }

  /** Cuts every link between these machines and the others, in place of the last such cut. */
  synchronized void isolateMachines(Set<String> names) {
    isolatedNames = names;
    updateLinks();
  }

  /** Applies a {@link CoreAssignment}. Call it after adding the last machine, before any starts. */
  CoreAssignment assignCores() {
    CoreSet cores = CoreSet.readAllowedCores().sortByDiskInterrupts();
    int remoteCount = remoteNames.isEmpty() ? 0 : CoreAssignment.countRemoteCores(cores);
    var assignment =
        new CoreAssignment(
            cores.getRange(remoteCount, cores.getCount()), network.getDelayLineThreadCount());
    assignment.getDelayLineCores().spreadThreads(network.getDelayLineProcessId());
    for (FaultableProcess process : getProcesses()) {
      process.getMachine().setCores(assignment.getZoneCores(process.getZone()));
    }
    CoreSet remoteCores = remoteCount == 0 ? cores : cores.getRange(0, remoteCount);
    remoteNames.forEach(name -> getMachine(name).setCores(remoteCores));
    return assignment;
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  Set<String> getProcessNames() {
    return processesByName.keySet();
  }

  Collection<FaultableProcess> getProcesses() {
    return processesByName.values();
  }

  Machine getMachine(String name) {
    return getProcess(name).getMachine();
  }

  /** Starts {@code active}. The future completes once it is in effect everywhere. */
  synchronized CompletableFuture<Void> beginFault(ActiveFault active) {
    Fault fault = active.fault();
    if (!fault.action().isNetworkAction()) {
      return applyToTargets(active, process -> process.beginFault(fault));
    }
    networkFaults.add(active);
    updateLinks();
    return CompletableFuture.completedFuture(null);
  }

  /** Heals {@code active}. The future completes once its processes are restarted or resumed. */
  synchronized CompletableFuture<Void> healFault(ActiveFault active) {
    Fault fault = active.fault();
    if (!fault.action().isNetworkAction()) {
      return applyToTargets(active, process -> process.healFault(fault));
    }
    networkFaults.remove(active);
    updateLinks();
    return CompletableFuture.completedFuture(null);
  }

  /** Gives every link its zone delay plus the network faults that are active. */
  void updateLinks() {
    network.setConditions(this::getLinkCondition);
  }

  private LinkCondition getLinkCondition(Host source, Host destination) {
    if (isolatedNames.contains(source.name()) != isolatedNames.contains(destination.name())) {
      return LinkCondition.CUT;
    }
    Zone sourceZone = getZone(source);
    Zone destinationZone = getZone(destination);
    long roundTripNanos =
        sourceZone == null || destinationZone == null
            ? 0
            : topology.getRoundTripNanos(sourceZone, destinationZone);
    if (remoteNames.contains(source.name()) != remoteNames.contains(destination.name())) {
      roundTripNanos = regionRoundTripNanos;
    }
    return networkFaults.stream()
        .map(fault -> fault.getLinkCondition(source.name(), destination.name()))
        .reduce(
            new LinkCondition(Duration.ofNanos(roundTripNanos / 2), 0), LinkCondition::combineWith);
  }

  private @Nullable Zone getZone(Host host) {
    return probeZones.containsKey(host) ? probeZones.get(host) : getProcess(host.name()).getZone();
  }

  private CompletableFuture<Void> applyToTargets(
      ActiveFault active, Function<FaultableProcess, CompletableFuture<Void>> action) {
    return CompletableFuture.allOf(
        active.targets().stream()
            .map(this::getProcess)
            .map(action)
            .toArray(CompletableFuture<?>[]::new));
  }

  FaultableProcess getProcess(String name) {
    return Objects.requireNonNull(processesByName.get(name), name);
  }
}
