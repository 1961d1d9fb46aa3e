package io.orderbus.rig.environment;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a program as process 1 of new PID, network and mount namespaces.
 *
 * <p>When that program ends, the kernel removes every process, device and mount that it created, so
 * no cleanup code has to run and concurrent sandboxes cannot collide. The program ends when the
 * caller does, even by SIGKILL: it watches a pipe that only the caller holds open.
 */
public final class Sandbox {
  /** Runs in its own session, so that it outlives a signal to the caller's process group. */
  private static final String SUPERVISOR_SCRIPT =
      """
      temporary_directory=$1; shift
      "$@"; exit_code=$?
      rm -rf -- "$temporary_directory"
      exit $exit_code
      """;

  private static final int EXIT_CODE_INTERRUPTED = 130;

  private Sandbox() {}

  /**
   * Runs {@code command} and returns its exit code. The command must call {@link
   * #exitWithCaller()}.
   *
   * @param temporaryDirectory is deleted after the last process of the sandbox has ended
   */
  public static int run(List<String> command, Path temporaryDirectory, Redirect output) {
    List<String> supervisor =
        new ArrayList<>(List.of("setsid", "--wait", "sh", "-c", SUPERVISOR_SCRIPT, "sandbox"));
    supervisor.add(temporaryDirectory.toString());
    supervisor.addAll(prefixWithUnshare(command));
    try {
      Process process =
          new ProcessBuilder(supervisor).redirectOutput(output).redirectError(output).start();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> terminateSandbox(process)));
      return process.onExit().join().exitValue();
    } catch (IOException e) {
      throw new EnvironmentException("cannot start the sandbox", e);
    }
  }

  /** Throws, with the remedy, if this user cannot create a sandbox on this machine. */
  public static void checkAvailable() {
    try {
      Commands.runWithInput(
          "*filter\n-A FORWARD -j NFQUEUE\nCOMMIT\n",
          prefixWithUnshare(List.of("sh", "-c", "ip link set lo up && iptables-restore --wait")));
    } catch (EnvironmentException e) {
      throw new EnvironmentException(
          "the rig needs Linux with util-linux, iproute2 and iptables, and either root or unprivileged user"
              + " namespaces: "
              + e.getMessage());
    }
  }

  /** Makes the current process, which {@link #run} started, halt when the caller of that ends. */
  public static void exitWithCaller() {
    Thread.ofPlatform()
        .daemon()
        .name("caller-monitor")
        .start(
            () -> {
              try {
                System.in.transferTo(OutputStream.nullOutputStream());
              } catch (IOException e) {
                System.err.println("cannot read the pipe from the caller: " + e);
              }
              Runtime.getRuntime().halt(EXIT_CODE_INTERRUPTED);
            });
  }

  /**
   * Returns whether this process is root. Call it outside the sandbox, where that is not mapped.
   */
  public static boolean isRoot() {
    return Commands.runCommand("id", "-u").equals("0");
  }

  private static List<String> prefixWithUnshare(List<String> command) {
    List<String> result =
        new ArrayList<>(List.of("unshare", "--net", "--pid", "--mount-proc", "--kill-child"));
    if (!isRoot()) {
      result.add("--map-root-user");
    }
    result.addAll(command);
    return result;
  }

  private static void terminateSandbox(Process supervisor) {
    try {
      supervisor.getOutputStream().close();
    } catch (IOException e) {
      throw new EnvironmentException("cannot close the pipe to the sandbox", e);
    }
    supervisor.onExit().join();
  }
}
