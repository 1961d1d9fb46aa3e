package io.orderbus.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetector.Level;
import io.orderbus.client.StreamDescription;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void movesTheStreamTwiceAndLeavesNoThread() throws InterruptedException {
    StreamDescription stream = WarmUp.runFailovers();

    assertThat(stream.epoch()).isGreaterThanOrEqualTo(3);
    assertThat(stream.ensemble()).containsExactly("storage-b", "storage-c");
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("warm-up")) {
        assertThat(thread.join(Duration.ofSeconds(10))).as(thread.getName()).isTrue();
      }
    }
  }
}
