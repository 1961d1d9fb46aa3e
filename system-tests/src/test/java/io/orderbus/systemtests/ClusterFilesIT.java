package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.cli.local.Ports;
import io.orderbus.systemtests.Launcher.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parts of {@code cluster init} and {@code cluster check} that depend on the environment. */
class ClusterFilesIT {
  @TempDir Path directory;
  private final int basePort = Ports.findFreeRange(207);

  ClusterFilesIT() throws IOException {}

  @Test
  void copiesNoTemporaryKeysAndSaysSo() {
    Result result =
        runInit(
            Map.of(
                "AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b", "AWS_SESSION_TOKEN", "c"));

    assertThat(result.stdout()).contains("AWS_SESSION_TOKEN is set", "holds no secret");
    assertThat(directory.resolve("cluster.yaml"))
        .content()
        .contains("kms_key_id: 'alias/orders'")
        .doesNotContain("access_key", "secret_key");
    runCheck("").assertSuccess();
  }

  @Test
  void refusesTheSameCacheSizeAsABroker() throws IOException {
    runInit(
        Map.of("AWS_ACCESS_KEY_ID", "a", "AWS_SECRET_ACCESS_KEY", "b", "AWS_SESSION_TOKEN", ""));
    Path file = directory.resolve("cluster.yaml");
    String original = Files.readString(file);
    Files.writeString(file, original + "  cache_size: 4GiB\n");
    runCheck("").assertSuccess();
    Files.writeString(file, original + "  cache_size: 8GiB\n");

    Result check = runCheck("");

    assertThat(check.exitCode()).isEqualTo(2);
    assertThat(check.stderr()).contains("cache_size=8192MiB", "MaxDirectMemorySize");
    assertThat(Launcher.runCommand("broker", "--config=" + file, "--node=broker-a"))
        .isEqualTo(check);
    runCheck("-XX:MaxDirectMemorySize=16g").assertSuccess();
  }

  private Result runInit(Map<String, String> environment) {
    return Launcher.startCommand(
            environment,
            "cluster",
            "init",
            "--directory=" + directory,
            "--zone=a=127.0.0.1",
            "--zone=b=127.0.0.1",
            "--zone=c=127.0.0.1",
            "--bucket=orders",
            "--region=us-east-1",
            "--base-port=" + basePort,
            "--endpoint=http://127.0.0.1:" + (basePort + 206),
            "--kms-key-id=alias/orders")
        .waitForResult()
        .assertSuccess();
  }

  private Result runCheck(String jvmFlags) {
    return Launcher.startCommand(
            Map.of("ORDERBUS_JAVA_OPTS", jvmFlags), "cluster", "check", "--directory=" + directory)
        .waitForResult();
  }
}
