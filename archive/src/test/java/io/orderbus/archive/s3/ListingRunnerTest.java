package io.orderbus.archive.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectStore.Page;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

class ListingRunnerTest {
  private static final Page PAGE = new Page(List.of(), /* isTruncated= */ false);
  private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(60);

  @AutoClose
  private final ListingRunner runner = new ListingRunner(Duration.ofSeconds(2), Runnable::run);

  private final CountDownLatch scanEnd = new CountDownLatch(1);

  /** There are more of them than threads in the pool, and than permits for slow listings. */
  @Test
  void finishesSlowListingsAndServesOthersMeanwhile() {
    List<CompletableFuture<Page>> slowPages =
        Stream.generate(() -> submitListing(this::awaitScanEnd, () -> PAGE)).limit(300).toList();

    assertThat(submitListing(() -> PAGE, () -> PAGE)).succeedsWithin(RESULT_TIMEOUT);
    assertThat(slowPages).noneMatch(CompletableFuture::isDone);

    scanEnd.countDown();
    slowPages.forEach(page -> assertThat(page).succeedsWithin(RESULT_TIMEOUT));
  }

  @Test
  void failsIfTheServerAnswersNoProbe() {
    assertTimeout(submitListing(this::awaitScanEnd, this::awaitScanEnd));
  }

  @Test
  void failsASlowListingOnceTheServerStopsAnswering() {
    AtomicBoolean hasAnswered = new AtomicBoolean();

    assertTimeout(
        submitListing(
            this::awaitScanEnd, () -> hasAnswered.getAndSet(true) ? awaitScanEnd() : PAGE));
  }

  @Test
  void repeatsARequestWhoseConnectionIsDropped() {
    AtomicInteger requestCount = new AtomicInteger();

    assertThat(
            submitListing(
                () -> requestCount.incrementAndGet() <= 2 ? awaitScanEnd() : PAGE, () -> PAGE))
        .succeedsWithin(RESULT_TIMEOUT);
  }

  /** Each repetition needs more than the timeout, and the server answers every probe. */
  @Test
  void repeatsASlowRequestWhoseConnectionIsDropped() {
    AtomicBoolean isRepetition = new AtomicBoolean();
    Supplier<Page> request =
        () -> isRepetition.getAndSet(true) ? scanFor(Duration.ofSeconds(5)) : awaitScanEnd();

    assertThat(submitListing(request, () -> PAGE)).succeedsWithin(RESULT_TIMEOUT);
  }

  private CompletableFuture<Page> submitListing(Supplier<Page> request, Supplier<Page> probe) {
    CompletableFuture<Page> page = new CompletableFuture<>();
    runner.submitListing(request, probe, page::complete, page::completeExceptionally);
    return page;
  }

  private Page awaitScanEnd() {
    try {
      scanEnd.await();
      return PAGE;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Page scanFor(Duration duration) {
    try {
      Thread.sleep(duration);
      return PAGE;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void assertTimeout(CompletableFuture<Page> page) {
    assertThat(page)
        .failsWithin(RESULT_TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(ApiCallTimeoutException.class);
  }
}
