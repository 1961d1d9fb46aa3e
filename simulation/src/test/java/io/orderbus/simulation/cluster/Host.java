package io.orderbus.simulation.cluster;

import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.CpuCost;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A machine that runs one process at a time. Its name is its address and its node id. */
public abstract sealed class Host permits ServerHost, ClientHost {
  private static final Logger LOG = LoggerFactory.getLogger(Host.class);

  final SimulatedCluster cluster;
  private final String name;
  private final String zone;
  private final Role role;
  private SimulatedEventLoop eventLoop;
  private Network network;
  private Duration clockOffset = Duration.ZERO;
  private WireVersions wireVersions = WireVersions.CURRENT;
  private CpuCost cpuCost;
  private boolean paused;

  Host(SimulatedCluster cluster, String name, String zone, Role role) {
    this.cluster = cluster;
    this.name = name;
    this.zone = zone;
    this.role = role;
  }

  public String getName() {
    return name;
  }

  public String getZone() {
    return zone;
  }

  public Role getRole() {
    return role;
  }

  /** Returns the loop of the current or last process. */
  public SimulatedEventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns whether a process exists. It may be paused. */
  public boolean isRunning() {
    return eventLoop != null && !eventLoop.isStopped();
  }

  /** Returns the factor by which the process has extended its timeouts. */
  public double getTimeoutFactor() {
    return network.getTimeoutFactor();
  }

  public boolean isPaused() {
    return paused && isRunning();
  }

  /** Starts a new process, unless one is running. */
  public void start() {
    if (!isRunning()) {
      LOG.info("Starting {}", name);
      paused = false;
      eventLoop = new SimulatedEventLoop(cluster.getSimulator(), this::handleFatalError);
      setClockOffset(clockOffset);
      eventLoop.setCpuCost(cpuCost);
      startProcess();
    }
  }

  /** Ends the process like SIGKILL: its connections reset, and its unsynced writes stay. */
  public void kill() {
    LOG.info("Killing {}", name);
    eventLoop.stop();
    cluster.getNetwork().closeSockets(eventLoop);
  }

  /** Ends the process silently, and drops its unsynced writes. */
  public void powerOff() {
    LOG.info("Powering off {}", name);
    eventLoop.stop();
  }

  public void setPaused(boolean paused) {
    LOG.info("{} {}", paused ? "Pausing" : "Resuming", name);
    this.paused = paused;
    eventLoop.setPaused(paused);
  }

  /** Sets the machine's wall clock to true time plus {@code offset}, also for later processes. */
  public void setClockOffset(Duration offset) {
    clockOffset = offset;
    long wallTimeMicros = cluster.getTimeNanos() / 1000 + offset.toNanos() / 1000;
    eventLoop.shiftWallClock(wallTimeMicros - eventLoop.getWallTimeMicros());
  }

  /** Sets the cost of the loop's input and output, also for later processes. */
  public void setCpuCost(CpuCost cost) {
    cpuCost = cost;
    eventLoop.setCpuCost(cost);
  }

  public WireVersions getWireVersions() {
    return wireVersions;
  }

  /** Installs the release with {@code versions} for the next process. */
  public void setWireVersions(WireVersions versions) {
    wireVersions = versions;
  }

  @Override
  public String toString() {
    return name;
  }

  abstract void startProcess();

  void handleFatalError(Throwable error) {
    cluster.getViolations().report("%s crashed: %s".formatted(name, error), error);
  }

  Network createNetwork(Identity identity, Duration idleTimeout) {
    network =
        cluster.getNetwork().createNetwork(name, eventLoop, identity, idleTimeout, wireVersions);
    return network;
  }
}
