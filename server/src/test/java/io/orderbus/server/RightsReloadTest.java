package io.orderbus.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.server.config.RightsFile;
import io.orderbus.transport.tls.FileWatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No failure of one reload may prevent a later revocation. */
class RightsReloadTest {
  private static final String WITH_GATEWAY = "admin: {monitor: true}\ngateway: {read: [orders]}";
  private static final String WITHOUT_GATEWAY = "admin: {monitor: true}";

  private final AtomicBoolean failsOnce = new AtomicBoolean();
  private Path file;

  @BeforeEach
  void writeRights(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("rights.yaml"), WITH_GATEWAY);
  }

  @Test
  void reloadsAfterAFileThatOverflowsTheParsersStack() throws IOException {
    try (var watcher = new FileWatcher<>("rights", List.of(file), this::readClients)) {
      Files.writeString(file, "admin: " + "[".repeat(20_000));
      await().until(() -> watcher.findError().isPresent());
      assertThat(watcher.findError().orElseThrow()).contains("nested too deeply");

      Files.writeString(file, WITHOUT_GATEWAY);
      await().until(() -> watcher.getValue().equals(Set.of("admin")));
    }
  }

  @Test
  void repeatsAReloadWhoseListenerFailed() throws IOException {
    List<Set<String>> applied = new CopyOnWriteArrayList<>();
    try (var watcher = new FileWatcher<>("rights", List.of(file), this::readClients)) {
      watcher.setListener(
          clients -> {
            if (failsOnce.getAndSet(false)) {
              throw new OutOfMemoryError("injected");
            }
            applied.add(clients);
          });
      failsOnce.set(true);
      Files.writeString(file, WITHOUT_GATEWAY);

      await().until(() -> applied.contains(Set.of("admin")));
    }
  }

  private Set<String> readClients() {
    return RightsFile.read(file).keySet();
  }
}
