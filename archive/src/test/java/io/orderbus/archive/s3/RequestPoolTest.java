package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

class RequestPoolTest {
  private static final int THREAD_COUNT = 16;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose
  private final RequestPool pool =
      new RequestPool("test-", THREAD_COUNT, RequestPool.Payload.OBJECTS, Runnable::run);

  @Test
  void makesProgressOnALinkThatCarriesOneRequestAndThenRegainsItsConcurrency() {
    AtomicInteger activeCount = new AtomicInteger();
    Supplier<Integer> slowRequest =
        () -> {
          int countAtStart = activeCount.incrementAndGet();
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
          if (activeCount.getAndDecrement() > 1 || countAtStart > 1) {
            throw ApiCallTimeoutException.create(5);
          }
          return countAtStart;
        };
    assertThat(runUntilAllSucceed(slowRequest)).succeedsWithin(TIMEOUT);

    assertThat(runUntilAllSucceed(() -> 0)).succeedsWithin(TIMEOUT);
    CyclicBarrier allThreads = new CyclicBarrier(THREAD_COUNT);
    assertThat(runUntilAllSucceed(() -> waitForBarrier(allThreads))).succeedsWithin(TIMEOUT);
  }

  /** A request alone takes 1.1 s, so three at once would exceed the pool's target of 3 s. */
  @Test
  void growsNoFurtherThanTheLinkPermits() {
    for (int count = 0; count < 4; count++) {
      CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
      pool.submitRequest(
          () -> {
            throw ApiCallTimeoutException.create(1);
          },
          _ -> {},
          failure::complete);
      assertThat(failure).succeedsWithin(TIMEOUT);
    }
    AtomicInteger activeCount = new AtomicInteger();
    AtomicInteger maxActiveCount = new AtomicInteger();
    Supplier<Integer> transfer =
        () -> {
          activeCount.incrementAndGet();
          for (int step = 0; step < 11; step++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100L * activeCount.get()));
            maxActiveCount.accumulateAndGet(activeCount.get(), Math::max);
          }
          return activeCount.decrementAndGet();
        };

    assertThat(runUntilAllSucceed(transfer)).succeedsWithin(TIMEOUT);
    assertThat(maxActiveCount).hasValueLessThanOrEqualTo(3);
  }

  /** With a success of 1.6 s, a pool for objects would keep its one thread. */
  @Test
  void regainsConcurrencyForKeysDespiteASlowServer() {
    try (var keyPool = new RequestPool("keys-", 2, RequestPool.Payload.KEYS, Runnable::run)) {
      CompletableFuture<RuntimeException> timeout = new CompletableFuture<>();
      keyPool.submitRequest(
          () -> {
            throw ApiCallTimeoutException.create(1);
          },
          _ -> {},
          timeout::complete);
      assertThat(timeout).succeedsWithin(TIMEOUT);
      keyPool.submitRequest(
          () -> new CompletableFuture<>().completeOnTimeout(0, 1600, TimeUnit.MILLISECONDS).join(),
          _ -> {},
          _ -> {});

      CyclicBarrier bothThreads = new CyclicBarrier(2);
      CompletableFuture<Integer> result = new CompletableFuture<>();
      for (int count = 0; count < 2; count++) {
        keyPool.submitRequest(() -> waitForBarrier(bothThreads), result::complete, _ -> {});
      }
      assertThat(result).succeedsWithin(TIMEOUT);
    }
  }

  private CompletableFuture<Void> runUntilAllSucceed(Supplier<Integer> request) {
    CompletableFuture<?>[] results = new CompletableFuture<?>[THREAD_COUNT];
    for (int i = 0; i < results.length; i++) {
      CompletableFuture<Integer> result = new CompletableFuture<>();
      submitWithRetries(request, result);
      results[i] = result;
    }
    return CompletableFuture.allOf(results);
  }

  private void submitWithRetries(Supplier<Integer> request, CompletableFuture<Integer> result) {
    pool.submitRequest(request, result::complete, _ -> submitWithRetries(request, result));
  }

  private static int waitForBarrier(CyclicBarrier barrier) {
    try {
      return barrier.await();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
