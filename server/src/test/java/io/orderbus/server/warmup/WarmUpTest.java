package io.orderbus.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetector.Level;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
  private final Level initialLeakDetection = ResourceLeakDetector.getLevel();

  /**
   * As in a server. Leak detection would saturate the loop, and report the 0.2 MiB that the
   * discarded nodes still hold.
   */
  @BeforeEach
  void disableLeakDetection() {
    ResourceLeakDetector.setLevel(Level.DISABLED);
  }

  @AfterEach
  void restoreLeakDetection() {
    ResourceLeakDetector.setLevel(initialLeakDetection);
  }

  @ParameterizedTest
  @CsvSource({"BROKER, true", "STORAGE, false", "CONTROLLER, false"})
  void movesTheStreamTwiceAndLeavesNoThread(Role role, boolean usesTls)
      throws IOException, InterruptedException {
    WarmUp.Summary summary =
        WarmUp.run(
            new WarmUp.Options(
                role,
                usesTls,
                new NettyRuntime.Options(Duration.ZERO, role == Role.CONTROLLER ? 0 : 1)),
            Duration.ZERO,
            // A server's own timeout would make this a test of the machine's speed.
            new CompletableFuture<>().orTimeout(5, TimeUnit.MINUTES));

    assertThat(summary.stream().epoch()).isGreaterThanOrEqualTo(3);
    assertThat(summary.stream().ensemble()).contains("storage-b", "storage-c");
    assertThat(summary.recordCount()).isPositive();
    verifyNoThreadRemains();
  }

  @Test
  void endsOnCancellationAndLeavesNoThread() throws InterruptedException {
    var options = new WarmUp.Options(Role.BROKER, false, NettyRuntime.Options.DEFAULT);

    assertThatThrownBy(
            () ->
                WarmUp.run(
                    options,
                    Duration.ZERO,
                    CompletableFuture.failedFuture(new CancellationException())))
        .isInstanceOf(CancellationException.class);
    verifyNoThreadRemains();
  }

  private static void verifyNoThreadRemains() throws InterruptedException {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("warm-up")) {
        assertThat(thread.join(Duration.ofSeconds(10))).as(thread.getName()).isTrue();
      }
    }
  }
}
