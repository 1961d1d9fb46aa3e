package io.orderbus.rig.environment;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One process with its own host and disk. Methods block until their effect is complete. Only the
 * getters and {@link #terminateProcess()} are thread-safe.
 */
public final class Machine {
  private final VirtualNetwork network;
  private final Host host;
  private final Disk disk;
  private final Path logFile;
  private final DirectoryMirror snapshot;
  private final IntConsumer unexpectedExitHandler;
  private @Nullable CoreSet cores;
  private List<String> command = List.of();
  private volatile @Nullable Incarnation incarnation;
  private boolean poweredOff;
  private boolean paused;
  private Duration earlierCpuTime = Duration.ZERO;

  /** One run of the command. */
  private static final class Incarnation {
    final Process process;
    volatile boolean exitExpected;
    Duration cpuTime = Duration.ZERO;

    Incarnation(Process process) {
      this.process = process;
    }
  }

  /**
   * @param unexpectedExitHandler receives the exit code, on any thread, if the process exits by
   *     itself
   */
  public Machine(
      VirtualNetwork network,
      Host host,
      Disk disk,
      Path logFile,
      IntConsumer unexpectedExitHandler) {
    this.network = network;
    this.host = host;
    this.disk = disk;
    this.logFile = logFile;
    this.unexpectedExitHandler = unexpectedExitHandler;
    snapshot = new DirectoryMirror(disk.getDataDirectory(), disk.getSnapshotDirectory());
  }

  public Host getHost() {
    return host;
  }

  public Disk getDisk() {
    return disk;
  }

  public Path getLogFile() {
    return logFile;
  }

  public boolean isRunning() {
    Incarnation current = incarnation;
    return current != null && current.process.isAlive();
  }

  /** Returns the id of the last process that was started. */
  public long getProcessId() {
    return Objects.requireNonNull(incarnation, "no process was started").process.pid();
  }

  /** Returns the CPU time of all runs, each counted until the last call during that run. */
  public synchronized Duration getCpuTime() {
    Incarnation current = incarnation;
    if (current == null) {
      return Duration.ZERO;
    }
    current.process.info().totalCpuDuration().ifPresent(time -> current.cpuTime = time);
    return earlierCpuTime.plus(current.cpuTime);
  }

  /** Sets the cores of the running process, and of those that start from now on. */
  public void setCores(CoreSet newCores) {
    cores = newCores;
    if (isRunning()) {
      newCores.confineProcess(getProcessId());
    }
  }

  /** Starts {@code newCommand}, which must be one process: a launcher script has to exec. */
  public void startProcess(List<String> newCommand) {
    command = List.copyOf(newCommand);
    restartProcess();
  }

  /** Starts the last command again. The previous process must have exited. */
  public void restartProcess() {
    if (isRunning()) {
      throw new IllegalStateException("the process of host " + host.name() + " is still running");
    }
    powerOn();
    List<String> hostCommand = new ArrayList<>(List.of("nsenter", "--net=" + host.namespaceFile()));
    if (cores != null) {
      hostCommand.addAll(List.of("taskset", "--cpu-list", cores.toString()));
    }
    hostCommand.addAll(command);
    ProcessBuilder builder =
        new ProcessBuilder(hostCommand)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(disk.getEnvironmentVariables());
    try {
      monitorProcess(builder.start());
    } catch (IOException e) {
      throw new EnvironmentException("cannot start the process of host " + host.name(), e);
    }
    paused = false;
  }

  /** Sends SIGTERM, and does not wait for the exit. */
  public void terminateProcess() {
    Process process = expectExit();
    if (process != null) {
      process.destroy();
    }
  }

  /** Sends SIGKILL. The host's kernel closes the connections, and keeps unsynced writes. */
  public void killProcess() {
    Process process = expectExit();
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Freezes or continues the process. The host's kernel still acknowledges packets. */
  public void setPaused(boolean newPaused) {
    paused = newPaused;
    sendSignal(newPaused ? SystemCalls.SIGSTOP : SystemCalls.SIGCONT);
  }

  /** Ends the process unnoticed by its peers, and drops unsynced writes if the disk can. */
  public void powerOff() {
    if (poweredOff) {
      return;
    }
    poweredOff = true;
    // The process must neither see its disk fail nor close a connection that a peer can hear.
    sendSignal(SystemCalls.SIGSTOP);
    network.disconnectHost(host);
    disk.powerOff();
    killProcess();
  }

  /** Replaces the disk with an empty one. The process must have exited. */
  public void eraseDisk() {
    powerOn();
    disk.eraseData();
  }

  /** Copies the disk while the process runs, so that {@link #takeSnapshot()} has little to do. */
  public void prepareSnapshot() {
    snapshot.updateCopy();
  }

  /** Takes a crash-consistent copy of the disk. The process is frozen while changes are copied. */
  public void takeSnapshot() {
    sendSignal(SystemCalls.SIGSTOP);
    Incarnation current = incarnation;
    if (current != null) {
      ThreadStates.waitUntilStopped(current.process);
    }
    snapshot.updateCopy();
    setPaused(paused);
  }

  /** Replaces the disk with the copy from {@link #takeSnapshot()}. The process must have exited. */
  public void restoreSnapshot() {
    eraseDisk();
    new DirectoryMirror(disk.getSnapshotDirectory(), disk.getDataDirectory()).updateCopy();
    disk.syncData();
  }

  private void powerOn() {
    if (poweredOff) {
      disk.powerOn();
      network.connectHost(host);
      poweredOff = false;
    }
  }

  private synchronized void monitorProcess(Process process) {
    earlierCpuTime = getCpuTime();
    Incarnation started = new Incarnation(process);
    incarnation = started;
    process
        .onExit()
        .thenRun(
            () -> {
              if (!started.exitExpected) {
                unexpectedExitHandler.accept(process.exitValue());
              }
            });
  }

  private @Nullable Process expectExit() {
    Incarnation current = incarnation;
    if (current == null || !current.process.isAlive()) {
      return null;
    }
    current.exitExpected = true;
    return current.process;
  }

  private void sendSignal(int signal) {
    Incarnation current = incarnation;
    if (current != null) {
      SystemCalls.sendSignal(current.process, signal);
    }
  }
}
