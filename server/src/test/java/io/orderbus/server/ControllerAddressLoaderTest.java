package io.orderbus.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.protocol.Address;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.transport.tls.FileWatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControllerAddressLoaderTest {
  private static final String CONFIG =
      "{cluster_id: venue, node_id: a, zone: a, listen: 'h:1', data_directory: data, controllers: {a: 'h:1', b: 'h:2', %s}}";

  private final AtomicInteger readCount = new AtomicInteger();

  @Test
  void appliesChangedAddressButNoInvalidFileOrOtherIds(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("config.yaml"), CONFIG.formatted("c: 'h:3'"));
    var loader =
        new ControllerAddressLoader(
            Set.of("a", "b", "c"),
            () -> {
              try {
                return ConfigFiles.readController(file, null).node();
              } finally {
                readCount.incrementAndGet();
              }
            });
    List<Address> applied = new CopyOnWriteArrayList<>();

    try (var watcher = new FileWatcher<>("addresses", List.of(file), loader)) {
      watcher.setListener(addresses -> applied.add(addresses.get("c")));
      Files.writeString(file, CONFIG.formatted("c: ["));
      waitForRead();
      Files.writeString(file, CONFIG.formatted("d: 'other:3'"));
      waitForRead();
      Files.delete(file);
      waitForRead();
      Files.writeString(file, CONFIG.formatted("c: 'other:3'"));
      await().until(() -> applied.size() > 1);
    }

    assertThat(applied).containsExactly(new Address("h", 3), new Address("other", 3));
  }

  private void waitForRead() {
    int previousCount = readCount.get();
    await().until(() -> readCount.get() > previousCount);
  }
}
