package io.orderbus.client.internal.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientWarmUpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsItsRecordsAndLeavesNoThread(boolean usesTls) throws InterruptedException {
    assertThat(ClientWarmUp.run(usesTls, Duration.ZERO)).isPositive();

    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("orderbus-warm-up")) {
        thread.join(10_000);
        assertThat(thread.isAlive()).as(thread.getName()).isFalse();
      }
    }
  }

  @Test
  void removesOnlyItsOwnAndStaleDirectories(@TempDir Path parent) throws IOException {
    Path running = new TemporaryDirectory(parent).getPath();
    Path stale = new TemporaryDirectory(parent).getPath();
    Path unrelated = Files.createDirectory(parent.resolve("unrelated"));
    Files.createSymbolicLink(stale.resolve("link"), unrelated);
    Path unrelatedFile = Files.createFile(unrelated.resolve("file"));
    FileTime oneHourAgo = FileTime.from(Instant.now().minusSeconds(3600));
    Files.setLastModifiedTime(stale, oneHourAgo);
    Files.setLastModifiedTime(unrelated, oneHourAgo);

    try (TemporaryDirectory directory = new TemporaryDirectory(parent)) {
      Files.createFile(directory.getPath().resolve("file"));
    }

    assertThat(parent.toFile().listFiles())
        .containsExactlyInAnyOrder(running.toFile(), unrelated.toFile());
    assertThat(unrelatedFile).exists();
  }
}
