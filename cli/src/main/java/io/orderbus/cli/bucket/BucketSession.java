package io.orderbus.cli.bucket;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.s3.S3Config;
import io.orderbus.archive.s3.S3ObjectStore;
import io.orderbus.broker.offline.Bucket;
import io.orderbus.broker.offline.RetryingBucket;
import io.orderbus.cli.console.Output;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A command's connection to the bucket. */
final class BucketSession implements AutoCloseable {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private final S3Config config;
  private final Output output;
  private final S3ObjectStore store;

  BucketSession(S3Config config, Output output) {
    this.config = config;
    this.output = output;
    this.store = new S3ObjectStore(config, Runnable::run);
  }

  Bucket getBucket() {
    return new RetryingBucket(store);
  }

  /** Runs {@code task} on another thread, and prints {@code progress} until it ends. */
  <T> T runWithProgress(Supplier<T> task, Supplier<String> progress) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
    try {
      while (!result
          .thenApply(_ -> true)
          .completeOnTimeout(false, PROGRESS_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
          .join()) {
        output.printProgress(progress.get());
      }
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Bucket.UnavailableException failure) {
        throw new CommandException(
            ExitCode.UNAVAILABLE, "bucket %s: %s".formatted(config.bucket(), failure.getMessage()));
      }
      if (e.getCause() instanceof ArchiveTierException failure) {
        throw new CommandException(
            ExitCode.UNREADABLE,
            "bucket %s: %s. Restore it in the object store, and repeat this command"
                .formatted(config.bucket(), failure.getMessage()));
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  CommandException createNotFoundError(String subject, String clusterId) {
    List<String> clusterIds =
        runWithProgress(
            () ->
                BucketMarkers.parseClusterIds(
                    getBucket()
                        .listPage(BucketMarkers.CLUSTER_PREFIX, BucketMarkers.CLUSTER_PREFIX)),
            () -> "listing the bucket's clusters");
    return new CommandException(
        ExitCode.NOT_FOUND,
        "bucket %s has %s of cluster_id \"%s\"; its clusters are %s"
            .formatted(config.bucket(), subject, clusterId, clusterIds));
  }

  @Override
  public void close() {
    store.close();
  }
}
