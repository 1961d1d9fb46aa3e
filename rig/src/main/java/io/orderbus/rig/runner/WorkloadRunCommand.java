package io.orderbus.rig.runner;

import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.environment.JavaCommand;
import io.orderbus.rig.environment.Sandbox;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.system.SystemUnderTest;
import io.orderbus.rig.workload.Workload;
import io.orderbus.rig.workload.WorkloadParser;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Checks the arguments and the machine, then runs the same command again inside a sandbox. */
@Command(
    name = "run",
    description = "Build a workload's topology, run it, check the history, and clean up.",
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every check and limit holds.",
      "1:A check or limit failed, or a process exited by itself.",
      "2:The arguments or the workload are invalid, or the run could not be set up."
    },
    footer = "%nExample:%n  ./orderbus workload run workloads/smoke.yaml --report smoke.json")
public final class WorkloadRunCommand implements Callable<Integer> {
  /** Set only inside the sandbox, to the directory that is deleted after the run. */
  private static final String RUN_DIRECTORY_PROPERTY = "orderbus.rig.runDirectory";

  /** On so few cores, the optimizing compilers of a dozen JVMs starve the run itself. */
  private static final int MAX_CORES_WITHOUT_OPTIMIZING_COMPILER = 4;

  @Spec CommandSpec spec;
  @Mixin RunOptions options;

  @Override
  public Integer call() {
    checkOptions();
    Workload workload = readWorkload();
    if (options.upgradeHome != null
        && (!workload.faults().isEmpty() || workload.standby() != null)) {
      throw new ParameterException(
          spec.commandLine(), "--upgrade-to requires a workload without faults and standby");
    }
    SystemUnderTest system = createSystem(workload);
    String runDirectory = System.getProperty(RUN_DIRECTORY_PROPERTY);
    if (runDirectory == null) {
      checkMachine(workload, system);
      return runInSandbox();
    }
    Sandbox.exitWithCaller();
    return new WorkloadRun(options, workload, system, Path.of(runDirectory)).execute() ? 0 : 1;
  }

  private Workload readWorkload() {
    try {
      return WorkloadParser.parseFile(options.workload.file);
    } catch (IOException e) {
      throw new EnvironmentException("cannot read the workload file", e);
    }
  }

  private SystemUnderTest createSystem(Workload workload) {
    try {
      SystemUnderTest system = SystemUnderTest.createSystem(options.systemName);
      system.checkWorkload(workload);
      return system;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--system: " + e.getMessage());
    }
  }

  private void checkOptions() {
    options.workload.checkValues();
    if (options.tls && !options.systemName.equals("orderbus")) {
      throw new ParameterException(spec.commandLine(), "--tls requires --system orderbus");
    }
    Path upgradeHome = options.upgradeHome;
    if (upgradeHome != null && !options.systemName.equals("orderbus")) {
      throw new ParameterException(spec.commandLine(), "--upgrade-to requires --system orderbus");
    }
    if (upgradeHome != null && !Files.isDirectory(upgradeHome.resolve("cli/target/lib"))) {
      throw new ParameterException(
          spec.commandLine(), "--upgrade-to=" + upgradeHome + " is not a built checkout");
    }
    if (options.emulatedSyncMicros != null && options.emulatedSyncMicros <= 0) {
      throw new ParameterException(
          spec.commandLine(),
          "--emulated-sync-micros must be above 0, but is " + options.emulatedSyncMicros);
    }
  }

  private static void checkMachine(Workload workload, SystemUnderTest system) {
    DiskRequirements.checkFaults(workload.faults());
    Sandbox.checkAvailable();
    for (ServerPlan server : system.planServers(workload.topology())) {
      if (DiskRequirements.of(server, workload.faults()).powerLoss() && !Sandbox.isRoot()) {
        throw new EnvironmentException(
            "power_loss with disk: same can select "
                + server.name()
                + ", which requires root to mount a loop device");
      }
    }
  }

  private int runInSandbox() {
    Path runDirectory;
    try {
      options.report.prepareFile();
      Path workDirectory = Files.createDirectories(options.workDirectory.toAbsolutePath());
      runDirectory = Files.createTempDirectory(workDirectory, "run-");
    } catch (IOException e) {
      throw new EnvironmentException("cannot write to --report or --work-directory", e);
    }
    List<String> jvmOptions =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    jvmOptions.add("-D" + RUN_DIRECTORY_PROPERTY + "=" + runDirectory);
    List<String> arguments = spec.root().commandLine().getParseResult().originalArgs();
    List<String> command = new ArrayList<>();
    if (Runtime.getRuntime().availableProcessors() <= MAX_CORES_WITHOUT_OPTIMIZING_COMPILER) {
      String inherited = System.getenv().getOrDefault("JAVA_TOOL_OPTIONS", "");
      command.addAll(List.of("env", "JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1 " + inherited));
    }
    Class<?> mainClass = spec.root().userObject().getClass();
    command.addAll(JavaCommand.buildCommand(jvmOptions, mainClass, arguments));
    return Sandbox.run(command, runDirectory, Redirect.INHERIT);
  }
}
