package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.cli.Main;
import io.orderbus.cli.local.Ports;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A directory that {@code cluster init} has created for nodes on loopback. */
public record TestDeployment(Path directory) {
  record CommandResult(int exitCode, String output) {}

  private static final int PORT_COUNT = 206;

  public static TestDeployment create(Path directory, String clusterId) throws IOException {
    TestDeployment deployment = new TestDeployment(directory);
    deployment.runSuccessfully(
        ("init --cluster-id %s --base-port %s --zone a=127.0.0.1 --zone b=127.0.0.1"
                + " --zone c=127.0.0.1 --bucket orders --region us-east-1")
            .formatted(clusterId, Ports.findFreeRange(PORT_COUNT)));
    return deployment;
  }

  /** Runs {@code orderbus cluster ARGUMENTS --directory DIRECTORY}. */
  CommandResult runCommand(String arguments) {
    return runMain("cluster " + arguments, "--directory=" + directory);
  }

  /** Runs {@code orderbus}. Only {@code arguments} is split at spaces. */
  static CommandResult runMain(String arguments, String... options) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] words =
        Stream.concat(Stream.of(arguments.split(" ")), Stream.of(options)).toArray(String[]::new);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(words);
    return new CommandResult(exitCode, output.toString());
  }

  public String runSuccessfully(String arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode).as(result.output).isZero();
    return result.output;
  }

  Path getClusterFile() {
    return directory.resolve("cluster.yaml");
  }

  Path getRightsFile() {
    return directory.resolve("rights.yaml");
  }

  public Path getCredentials(String name) {
    return directory.resolve("credentials").resolve(name);
  }

  /** Copies the files of {@code name}, with their modes, to {@code target}. */
  Path copyCredentials(String name, Path target) throws IOException {
    Files.createDirectories(target);
    for (String file :
        List.of(Credentials.AUTHORITIES_FILE, Credentials.CERTIFICATE_FILE, Credentials.KEY_FILE)) {
      Files.copy(
          getCredentials(name).resolve(file),
          target.resolve(file),
          StandardCopyOption.REPLACE_EXISTING,
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    return target;
  }
}
