package io.orderbus.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.s3.S3Config;
import io.orderbus.broker.BrokerConfig;
import io.orderbus.node.NodeConfig;
import io.orderbus.server.process.CommandException;
import io.orderbus.storage.StorageConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFilesTest {
  private static final String NODE_KEYS =
      """
      cluster_id: venue
      node_id: 007
      zone: no
      listen: 127.0.0.1:7100
      controllers:
        c1: 127.0.0.1:7001
        c2: 127.0.0.1:7002
        c3: 127.0.0.1:7003
      """;
  private static final String BROKER_FILE =
      NODE_KEYS
          + """
          object_store:
            region: us-east-1
            bucket: orderbus
            access_key: user
            secret_key: 1e500
          """;

  @TempDir Path directory;

  @Test
  void takesValuesAsWrittenAndAppliesDefaults() throws IOException {
    ConfigFiles.BrokerFile config = ConfigFiles.readBroker(writeFile(BROKER_FILE), null);

    NodeConfig node = config.broker().node();
    assertThat(node.nodeId()).isEqualTo("007");
    assertThat(node.zone()).isEqualTo("no");
    assertThat(node.advertise()).isEqualTo(node.listen());
    assertThat(node.failureTimeout()).isEqualTo(NodeConfig.DEFAULT_FAILURE_TIMEOUT);
    assertThat(config.broker().cacheBytes()).isEqualTo(BrokerConfig.DEFAULT_CACHE_BYTES);
    assertThat(config.objectStore().secretKey()).isEqualTo("1e500");
    assertThat(config.toString()).doesNotContain("1e500");
  }

  @Test
  void needsNoSecret() throws IOException {
    Path file = writeFile(NODE_KEYS + "object_store: {region: r, bucket: b, kms_key_id: alias/k}");

    assertThat(ConfigFiles.readBroker(file, null).objectStore())
        .isEqualTo(new S3Config("b", "r", null, null, null, "alias/k"));
  }

  @ParameterizedTest
  @CsvSource({"[::1]", "::1", "fe80::1%eth0", "2001:db8:0:0:0:0:0:1", "broker_a.venue-1.test."})
  void acceptsEachFormOfAHost(String host) throws IOException {
    Path file = writeFile(BROKER_FILE + "advertise: '%s:7100'".formatted(host));

    assertThat(ConfigFiles.readBroker(file, null).broker().node().advertise().host())
        .isEqualTo(host);
  }

  @Test
  void parsesUnitsAndResolvesPathsAgainstTheFile() throws IOException {
    StorageConfig config =
        ConfigFiles.readStorage(
            writeFile(NODE_KEYS + "data_directory: wal\nwal_size: 1.5 GiB\nfailure_timeout: 0.5s"),
            null);

    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("wal"));
    assertThat(config.spillDirectory()).isEqualTo(directory.resolve("wal/spill"));
    assertThat(config.walBytes()).isEqualTo(1536L << 20);
    assertThat(config.node().failureTimeout()).isEqualTo(Duration.ofMillis(500));
  }

  @Test
  void readsAWindowsFileLikeACleanOne() throws IOException {
    Path file = writeFile(BROKER_FILE);
    ConfigFiles.BrokerFile expected = ConfigFiles.readBroker(file, null);
    String windowsText = "\uFEFF" + BROKER_FILE.replace("\n", " \r\n\r\n");

    assertThat(ConfigFiles.readBroker(writeFile(windowsText), null)).isEqualTo(expected);
    Files.writeString(file, windowsText, StandardCharsets.UTF_16LE);
    assertThat(ConfigFiles.readBroker(file, null)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zone: no          | zome: a                          | :3: unknown key zome; expected one of
          bucket:           | buckit:                          | :11: unknown key object_store.buckit
          zone: no          | zone: a;zone: b                  | :4: duplicate key zone
          zone: no          | '#'                              | : missing key zone
          zone: no          | zone:                            | :3: zone has no value
          zone: no          | zone: [a]                        | :3: zone must be a single value
          zone: no          | zone: a b                        | : zone must be 1 to 128 characters
          zone: no          | zone: a;data_directory: x        | :4: unknown key data_directory
          zone: no          | zone: a;failure_timeout: 200     | :4: failure_timeout: "200" must be a number with
          zone: no          | zone: a;failure_timeout: 20ms    | : failure_timeout=20ms is below 100ms
          zone: no          | zone: a;cache_size: 1,5GB        | :4: cache_size: "1,5GB" must be a number with
          zone: no          | zone: a;failure_timeout: 200m    | : failure_timeout=12000000ms is above 10s
          1e500             | ${NAME}                          | :13: object_store.secret_key: variables are not
          127.0.0.1:7100    | $HOST:7100                       | :4: listen: variables are not expanded
          127.0.0.1:7100    | tcp://127.0.0.1:7100             | :4: listen: address must be HOST:PORT
          127.0.0.1:7100    | 127.0.0.1:7100:7100              | :4: listen: address must be HOST:PORT
          access_key:       | '#'                              | needs both access_key and secret_key, or neither
          bucket: orderbus  | bucket: orderbus/venue           | must be the bucket's name, not a URL or a path
          us-east-1         | US East                          | must be a region's code
          zone: no          | zone: a;cache_size: 99999999TiB  | :4: cache_size: "99999999TiB" is too large
          127.0.0.1:7100    | 7100                             | :4: listen: address must be HOST:PORT
          127.0.0.1:7100    | 0.0.0.0:7100                     | set advertise
          7003              | 7002                             | two controllers have the address
          c3:               | '#'                              | controllers must have 3 entries, not 2
          bucket: orderbus  | bucket: b;  endpoint: s3:9000    | object_store.endpoint must be http
          1e500             | *1e500                           | :13: invalid YAML
          1e500             | "\\U1e500xyz"                    | :13: invalid YAML
          secret_key: 1e500 | ? secret_key:1e500               | :13: unknown key
          secret_key: 1e500 | ? 1e500;  ? 1e500                | :14: duplicate key
          bucket: orderbus  | bucket: b;  endpoint: http://k:%s1e500@h | object_store.endpoint: not a valid URL
          1e500             | '1e500: x'                       | :13: invalid YAML
          1e500             | 1e500;---;zone: b                | :14: invalid YAML
          """)
  void namesTheCauseOfAnError(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file = writeFile(BROKER_FILE.replace(original, replacement.replace(';', '\n')));

    assertThatThrownBy(() -> ConfigFiles.readBroker(file, null))
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("1e500");
  }

  @Test
  void rejectsAnEmptyFileAndAControllerOutsideItsList() throws IOException {
    Path file = writeFile("");
    assertThatThrownBy(() -> ConfigFiles.readController(file, null))
        .hasMessageContaining("key: value");

    writeFile(NODE_KEYS + "data_directory: raft\n");
    assertThatThrownBy(() -> ConfigFiles.readController(file, null)).hasMessageContaining("007");
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("node.yaml"), text);
  }
}
