package io.orderbus.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.server.process.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  private static final String CLUSTER_FILE =
      """
      cluster_id: venue
      failure_timeout: 300ms
      controller:
        data_directory: raft
        nodes:
          c1: {zone: a, listen: "0.0.0.0:7000", advertise: "host-1:7000"}
          c2: {zone: b, listen: "host-2:7000"}
          c3: {zone: c, listen: "host-3:7000"}
      storage:
        data_directory: wal
        wal_size: 1GiB
        nodes:
          s1: {zone: a, listen: "host-1:7200"}
          s2: {zone: b, listen: "host-2:7200", wal_size: 4GiB}
      broker:
        object_store: {region: r, bucket: b, access_key: k, secret_key: s}
        nodes:
          b1: {zone: a, listen: "host-1:7100"}
      """;

  @TempDir Path directory;

  @Test
  void givesANodeTheSameSettingsAsItsOwnFile() throws IOException {
    Path nodeFile =
        Files.writeString(
            directory.resolve("s2.yaml"),
            """
        cluster_id: venue
        failure_timeout: 300ms
        node_id: s2
        zone: b
        listen: host-2:7200
        controllers: {c1: "host-1:7000", c2: "host-2:7000", c3: "host-3:7000"}
        data_directory: wal
        wal_size: 4GiB
        """);
    assertThat(ConfigFiles.readStorage(writeFile(CLUSTER_FILE), "s2"))
        .isEqualTo(ConfigFiles.readStorage(nodeFile, null));
  }

  @Test
  void appliesTheKeysOfARoleToItsNodes() throws IOException {
    Path file = writeFile(CLUSTER_FILE);
    assertThat(ConfigFiles.readStorage(file, "s1").walBytes()).isEqualTo(1L << 30);
    assertThat(ConfigFiles.readBroker(file, "b1").objectStore().bucket()).isEqualTo("b");
    assertThat(ConfigFiles.readController(file, "c1").node().listen()).hasToString("0.0.0.0:7000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      s1: | s3: | --node s1 is not in storage.nodes; expected one of: s3, s2
      b1: | s2: | two nodes have the id s2
      wal_size: 1GiB | wal: 1GiB | :11: unknown key storage.wal
      wal_size: 1GiB | wal_size: 1 | :11: storage.nodes.s1.wal_size:
      cluster_id: | '#' | missing key cluster_id
      s1: {zone: a, | s1: { | missing key storage.nodes.s1.zone
      host-2:7000 | 0.0.0.0:7000 | other nodes cannot connect to 0.0.0.0:7000
      """)
  void namesTheCauseOfAnError(String original, String replacement, String expected)
      throws IOException {
    Path file = writeFile(CLUSTER_FILE.replace(original, replacement));
    assertThatThrownBy(() -> ConfigFiles.readStorage(file, "s1"))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void requiresANodeId() throws IOException {
    Path file = writeFile(CLUSTER_FILE);
    assertThatThrownBy(() -> ConfigFiles.readBroker(file, null))
        .hasMessageContaining("--node is required");
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("cluster.yaml"), text);
  }
}
