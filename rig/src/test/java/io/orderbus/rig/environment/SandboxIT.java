package io.orderbus.rig.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SandboxIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  static final class Caller {
    private Caller() {}

    public static void main(String[] arguments) {
      Sandbox.run(
          JavaCommand.buildCommand(List.of(), Program.class, List.of(arguments)),
          Path.of(arguments[0]),
          Redirect.INHERIT);
    }
  }

  /** Leaves a frozen process and a mounted loop device for the sandbox to remove. */
  static final class Program {
    private Program() {}

    public static void main(String[] arguments) throws Exception {
      Sandbox.exitWithCaller();
      Path directory = Path.of(arguments[0]);
      VirtualNetwork network = new VirtualNetwork(directory);
      Disk disk = new Disk(directory.resolve("node"));
      disk.enablePowerLoss();
      Machine machine =
          new Machine(network, network.addHost("node"), disk, directory.resolve("log"), _ -> {});
      machine.startProcess(List.of("sleep", "600"));
      machine.setPaused(true);
      System.out.println("ready");
      Thread.sleep(TIMEOUT.multipliedBy(3));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNothingBehindWhenTheCallerIsSignalled(boolean useSigkill, @TempDir Path parent)
      throws IOException {
    Path directory = Files.createDirectory(parent.resolve("run"));
    Process caller =
        new ProcessBuilder(
                JavaCommand.buildCommand(List.of(), Caller.class, List.of(directory.toString())))
            .redirectErrorStream(true)
            .start();
    assertThat(caller.inputReader().readLine()).isEqualTo("ready");
    List<ProcessHandle> descendants = caller.descendants().toList();
    assertThat(descendants).hasSizeGreaterThanOrEqualTo(4);
    assertThat(Commands.runCommand("losetup", "--list")).contains(directory.toString());

    if (useSigkill) {
      caller.destroyForcibly();
    } else {
      caller.destroy();
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(directory).doesNotExist();
              // A zombie has no command line.
              assertThat(descendants).noneMatch(process -> process.info().command().isPresent());
              assertThat(Commands.runCommand("losetup", "--list"))
                  .doesNotContain(directory.toString());
            });
  }
}
