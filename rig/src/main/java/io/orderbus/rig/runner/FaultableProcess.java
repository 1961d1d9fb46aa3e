package io.orderbus.rig.runner;

import io.orderbus.rig.environment.Machine;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Fault.Action;
import io.orderbus.rig.workload.Zone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A machine under process and disk faults, which may overlap: the process is down or paused until
 * the last such fault heals. The work runs in order on a thread of this machine, so that a slow
 * restart delays no fault of another. Thread-safe.
 */
final class FaultableProcess {
  private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(30);

  private final Machine machine;
  private final @Nullable Zone zone;
  private final DiskRequirements diskRequirements;
  private final RunLog log;
  private final Executor executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final List<Fault> activeFaults = new ArrayList<>();

  /** {@code zone} is null for the object store. */
  FaultableProcess(
      Machine machine, @Nullable Zone zone, DiskRequirements diskRequirements, RunLog log) {
    this.machine = machine;
    this.zone = zone;
    this.diskRequirements = diskRequirements;
    this.log = log;
  }

  Machine getMachine() {
    return machine;
  }

  @Nullable Zone getZone() {
    return zone;
  }

  boolean needsSnapshot() {
    return diskRequirements.snapshot();
  }

  CompletableFuture<Void> beginFault(Fault fault) {
    return submitTask(() -> applyFault(fault));
  }

  CompletableFuture<Void> healFault(Fault fault) {
    return submitTask(() -> removeFault(fault));
  }

  /** Stops the process with SIGTERM, and starts {@code command} as soon as it has exited. */
  CompletableFuture<Void> replaceProcess(List<String> command) {
    return submitTask(
        () -> {
          machine.terminateProcess();
          completeStop();
          machine.startProcess(command);
        });
  }

  /** Takes the copy for {@code disk: old}. */
  CompletableFuture<Void> takeSnapshot() {
    return submitTask(
        () -> {
          machine.prepareSnapshot();
          long startNanos = System.nanoTime();
          machine.takeSnapshot();
          long frozenMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
          log.printProgress(
              "copied the disk of " + getName() + ", which was frozen for " + frozenMillis + " ms");
        });
  }

  private void applyFault(Fault fault) {
    activeFaults.add(fault);
    switch (fault.action()) {
      case STOP -> machine.terminateProcess();
      case KILL -> machine.killProcess();
      case POWER_LOSS -> machine.powerOff();
      case PAUSE -> machine.setPaused(true);
      case SLOW_DISK -> updateSyncDelay();
      case CUT, SLOW_LINK, PACKET_LOSS ->
          throw new IllegalArgumentException("action=" + fault.action() + " is a network action");
    }
    if (fault.action() == Action.KILL || fault.action() == Action.POWER_LOSS) {
      replaceDisk(fault);
    }
  }

  private void removeFault(Fault fault) {
    activeFaults.remove(fault);
    if (fault.action() == Action.STOP) {
      completeStop();
      replaceDisk(fault);
    }
    if (fault.action().endsProcess()
        && activeFaults.stream().noneMatch(active -> active.action().endsProcess())) {
      machine.restartProcess();
    }
    machine.setPaused(isPaused());
    updateSyncDelay();
  }

  /** A paused process cannot shut down, so it is killed, as a service manager would. */
  private void completeStop() {
    if (!isPaused() && !Polling.waitUntil(() -> !machine.isRunning(), GRACEFUL_STOP_TIMEOUT)) {
      log.addError(
          "%s ignored SIGTERM for more than %d s"
              .formatted(getName(), GRACEFUL_STOP_TIMEOUT.toSeconds()),
          machine.getLogFile());
    }
    machine.killProcess();
  }

  private void replaceDisk(Fault fault) {
    if (fault.disk() == Fault.Disk.EMPTY) {
      machine.eraseDisk();
    } else if (fault.disk() == Fault.Disk.OLD && diskRequirements.snapshot()) {
      machine.restoreSnapshot();
    }
  }

  private void updateSyncDelay() {
    if (diskRequirements.syncDelay()) {
      long delayNanos = activeFaults.stream().mapToLong(Fault::delayNanos).sum();
      machine.getDisk().setSyncDelay(Duration.ofNanos(delayNanos));
    }
  }

  private boolean isPaused() {
    return activeFaults.stream().anyMatch(fault -> fault.action() == Action.PAUSE);
  }

  private String getName() {
    return machine.getHost().name();
  }

  /** The future always completes normally: a failure is an error of the run. */
  private CompletableFuture<Void> submitTask(Runnable task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            log.addError("a fault of " + getName() + " could not be carried out: " + e);
          }
        },
        executor);
  }
}
