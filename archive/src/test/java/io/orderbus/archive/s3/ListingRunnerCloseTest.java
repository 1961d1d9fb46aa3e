package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectStore;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/**
 * A server halts at an uncaught exception, and its warm-up closes a store while the server runs.
 */
final class ListingRunnerCloseTest {
  @Test
  void closesDuringSlowListingsWithoutAnUncaughtException() {
    Queue<Throwable> uncaught = new ConcurrentLinkedQueue<>();
    Thread.UncaughtExceptionHandler previous = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> uncaught.add(error));
    try {
      for (int round = 0; round < 1000; round++) {
        try (var runner = new ListingRunner(Duration.ofNanos(100_000), Runnable::run)) {
          for (int count = 0; count < 4; count++) {
            runner.submitListing(
                ListingRunnerCloseTest::failSlowly,
                ListingRunnerCloseTest::failSlowly,
                _ -> {},
                _ -> {});
          }
          LockSupport.parkNanos(round * 500L);
        }
      }
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previous);
    }

    assertThat(uncaught).isEmpty();
  }

  private static ObjectStore.Page failSlowly() {
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    throw new IllegalStateException("no answer");
  }
}
