package io.orderbus.rig.runner;

import io.orderbus.rig.environment.Commands;
import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.system.Deployment;
import io.orderbus.rig.system.OrderbusSystem;
import io.orderbus.rig.system.ServerPlan.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Follows the upgrade procedure of docs/runbook.md, with its commands and a rollback. */
final class RollingUpgrade {
  private static final List<Kind> RESTART_ORDER =
      List.of(Kind.COORDINATOR, Kind.STORAGE, Kind.BROKER);

  /** The traffic must outlast the finalization by this time, so that it tests the new level. */
  private static final Duration MIN_FINALIZED_TIME = Duration.ofSeconds(3);

  private final OrderbusSystem system;
  private final Deployment deployment;
  private final Testbed testbed;
  private final RunLog log;

  RollingUpgrade(OrderbusSystem system, Deployment deployment, Testbed testbed, RunLog log) {
    this.system = system;
    this.deployment = deployment;
    this.testbed = testbed;
    this.log = log;
  }

  /** Starts at time 0. A failed command, or an end after the traffic's, is an error of the run. */
  void runProcedure(Path newHome, long timeZeroNanos, long durationNanos) {
    long deadlineNanos = timeZeroNanos + durationNanos - MIN_FINALIZED_TIME.toNanos();
    Polling.sleepUntil(timeZeroNanos);
    try {
      restartServers("upgrade", newHome, deadlineNanos);
      restartServers("rollback", OrderbusSystem.getProductHome(), deadlineNanos);
      restartServers("second upgrade", newHome, deadlineNanos);
      log.printProgress(runCommand("cluster", "finalize-upgrade", "--force"));
      waitUntilHealthy(deadlineNanos);
    } catch (EnvironmentException e) {
      log.addError("the upgrade failed: " + e.getMessage());
    }
  }

  private void restartServers(String phase, Path home, long deadlineNanos) {
    for (Kind kind : RESTART_ORDER) {
      for (Deployment.Server server : deployment.getServers(kind)) {
        log.printProgress(phase + " of " + server.plan().name());
        testbed
            .getProcess(server.plan().name())
            .replaceProcess(system.buildServerCommand(home, deployment, server))
            .join();
        waitUntilHealthy(deadlineNanos);
      }
    }
  }

  private void waitUntilHealthy(long deadlineNanos) {
    runCommand("cluster", "status", "--wait", "2m");
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new EnvironmentException(
          "it must end %d s before the traffic: raise the workload's duration"
              .formatted(MIN_FINALIZED_TIME.toSeconds()));
    }
  }

  private String runCommand(String... arguments) {
    return Commands.runCommand(
        system.buildOperatorCommand(deployment, arguments).toArray(String[]::new));
  }
}
