package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.HttpConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import picocli.CommandLine.ParseResult;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The StatefulSet example fits the commands, and the files that {@code cluster init} writes. */
final class ContainerManifestTest {
  private static final Path MANIFEST = Path.of("../distribution/containers/orderbus.yaml");
  private static final List<String> ZONES = List.of("0", "1", "2");

  @Test
  void eachContainerRunsItsNodeWithItsCredentialsAndProbes(@TempDir Path directory)
      throws IOException {
    Path clusterFile = createClusterFile(directory.resolve("venue"));
    JsonNode containers = readStatefulSet().at("/spec/template/spec/containers");
    assertThat(containers).hasSize(3);

    for (JsonNode container : containers) {
      for (String zone : ZONES) {
        String[] arguments =
            container
                .get("args")
                .valueStream()
                .map(argument -> argument.asString().replace("$(ZONE)", zone))
                .toArray(String[]::new);
        ParseResult command = Main.createCommandLine().parseArgs(arguments).subcommand();
        Role role = Role.valueOf(arguments[0].toUpperCase(Locale.ROOT));
        String nodeId = command.matchedOptionValue("--node", "");
        int probePort = Address.parse(command.matchedOptionValue("--probe-listen", "")).port();

        assertThat(ConfigFiles.readNodeIds(clusterFile, role)).contains(nodeId);
        assertThat(container.get("volumeMounts").findValuesAsString("mountPath"))
            .contains("/etc/orderbus", "/etc/orderbus/credentials/" + nodeId);
        assertThat(container.at("/ports/1/containerPort").asInt())
            .isEqualTo(
                HttpConfig.findListenAddress(clusterFile, role, nodeId).orElseThrow().port());
        assertThat(container.at("/livenessProbe/httpGet/port").asInt()).isEqualTo(probePort);
        assertThat(container.at("/readinessProbe/httpGet/port").asInt()).isEqualTo(probePort);
      }
    }
  }

  private static Path createClusterFile(Path directory) {
    String arguments =
        "cluster init --bucket orders --region local --endpoint http://127.0.0.1:1"
            + " --zone 0=orderbus-0 --zone 1=orderbus-1 --zone 2=orderbus-2 --directory ";
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(Writer.nullWriter()))
            .execute((arguments + directory).split(" "));
    assertThat(exitCode).isZero();
    return directory.resolve("cluster.yaml");
  }

  private static JsonNode readStatefulSet() throws IOException {
    Iterable<Object> documents =
        new Load(LoadSettings.builder().build()).loadAllFromString(Files.readString(MANIFEST));
    return StreamSupport.stream(documents.spliterator(), /* parallel= */ false)
        .map(JsonMapper.shared()::<JsonNode>valueToTree)
        .filter(document -> document.get("kind").asString().equals("StatefulSet"))
        .findFirst()
        .orElseThrow();
  }
}
