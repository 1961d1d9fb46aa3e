package io.orderbus.rig.runner;

import io.orderbus.rig.environment.Machine;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.report.OwnershipSample;
import io.orderbus.rig.system.ClusterState;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.system.SystemUnderTest.ClusterAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Samples the cluster's assignments and the servers' CPU time on its own threads, so that a
 * selector is resolved without waiting for a cluster that may be unavailable. Thread-safe.
 */
public final class ClusterMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** A state lists every stream, so a larger one is sampled less often. */
  private static final int STREAMS_PER_SAMPLE_INTERVAL = 200;

  private final ClusterAdmin admin;
  private final SelectorResolver resolver;
  private final List<Machine> servers;
  private final RunLog log;
  private final long timeZeroNanos;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(4, Thread.ofPlatform().daemon().factory());
  private final List<OwnershipSample> ownershipSamples =
      Collections.synchronizedList(new ArrayList<>());
  private final Map<Integer, ServerPlan> ownersByStream = new HashMap<>();
  private volatile ClusterState state;

  public ClusterMonitor(
      ClusterAdmin admin,
      ClusterState initialState,
      SelectorResolver resolver,
      List<Machine> servers,
      long timeZeroNanos,
      RunLog log) {
    this.admin = admin;
    this.resolver = resolver;
    this.servers = servers;
    this.timeZeroNanos = timeZeroNanos;
    this.log = log;
    state = initialState;
    recordOwners();
    scheduleSampling(
        this::sampleState,
        SAMPLE_INTERVAL_MILLIS
            * Math.ceilDiv(resolver.streamNames().size(), STREAMS_PER_SAMPLE_INTERVAL));
    // A process takes its CPU time with it when it exits.
    scheduleSampling(this::getServerCpuTime, SAMPLE_INTERVAL_MILLIS);
  }

  /** Returns the last state that the cluster reported. */
  public ClusterState getState() {
    return state;
  }

  /** Returns the first owner of each stream and every change. */
  public List<OwnershipSample> getOwnershipSamples() {
    return List.copyOf(ownershipSamples);
  }

  private Duration getServerCpuTime() {
    return servers.stream().map(Machine::getCpuTime).reduce(Duration.ZERO, Duration::plus);
  }

  /** Returns the mean cores that the servers use from time 0 to {@code endNanos}. */
  CompletableFuture<Double> measureServerCores(long endNanos) {
    return CompletableFuture.supplyAsync(
        () -> {
          Polling.sleepUntil(timeZeroNanos);
          Duration startTime = getServerCpuTime();
          Polling.sleepUntil(timeZeroNanos + endNanos);
          return (double) getServerCpuTime().minus(startTime).toNanos() / endNanos;
        },
        executor);
  }

  @Override
  public void close() {
    executor.close();
  }

  private void scheduleSampling(Runnable sample, long intervalMillis) {
    executor.scheduleWithFixedDelay(sample, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void sampleState() {
    try {
      admin.tryGetState().ifPresent(this::updateState);
    } catch (RuntimeException e) {
      log.addError("sampling of the cluster stopped: " + e);
      throw e;
    }
  }

  /** A stream that has no owner at the moment keeps its last one. */
  private void updateState(ClusterState sampled) {
    Map<String, ClusterState.StreamState> streams = new HashMap<>(state.streamsByName());
    streams.putAll(sampled.streamsByName());
    state = new ClusterState(sampled.coordinator(), streams, sampled.isHealthy());
    recordOwners();
  }

  private void recordOwners() {
    long timeNanos = System.nanoTime() - timeZeroNanos;
    for (int stream = 0; stream < resolver.streamNames().size(); stream++) {
      ServerPlan owner = resolver.getOwner(stream, state);
      if (!owner.equals(ownersByStream.put(stream, owner))) {
        ownershipSamples.add(new OwnershipSample(timeNanos, stream, owner.name(), owner.zone()));
      }
    }
  }
}
