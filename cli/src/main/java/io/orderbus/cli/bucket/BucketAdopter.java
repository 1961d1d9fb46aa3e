package io.orderbus.cli.bucket;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.BucketMarkers.Adoption;
import io.orderbus.broker.offline.Bucket;
import io.orderbus.cli.console.Output;
import io.orderbus.server.config.ConfigFiles.BucketFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Stores an adoption, and waits for a broker to accept it: only they know if it has expired. */
public final class BucketAdopter {
  /** Three times the interval of a broker's checks. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private BucketAdopter() {}

  public static void adoptBucket(BucketFile config, String token, Output output) {
    String location = config.objectStore().formatLocation();
    Adoption adoption =
        BucketMarkers.createAdoption(
            config.clusterId(), location, token, new SecureRandom().nextLong());
    try (BucketSession session = new BucketSession(config.objectStore(), output)) {
      if (!session.runWithProgress(
          () -> requestAdoption(session.getBucket(), adoption),
          () -> "waiting for a broker to accept the bucket")) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            ("no broker has accepted bucket %s within %d s: the token has expired, or no running"
                    + " broker reaches that bucket. Take the current token from cluster status")
                .formatted(location, ANSWER_TIMEOUT.toSeconds()));
      }
    }
  }

  private static boolean requestAdoption(Bucket bucket, Adoption adoption) {
    adoption.keys().forEach(key -> bucket.writeObject(key, BucketMarkers.encodeContent(key)));
    long startNanos = System.nanoTime();
    while (bucket.listPage(adoption.answerKey(), "").objects().isEmpty()) {
      if (System.nanoTime() - startNanos >= ANSWER_TIMEOUT.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }
}
