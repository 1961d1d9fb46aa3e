package io.orderbus.archive;

import io.orderbus.transport.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a broker from voting in two servers behind one endpoint, so that only one gets a majority.
 * A vote can also expire, so it is repeated once no check has shown it for a while.
 */
final class BrokerVote {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final String brokerId;
  private final EventLoop loop;
  private OptionalLong evidenceNanos = OptionalLong.empty();

  BrokerVote(String brokerId, EventLoop loop) {
    this.brokerId = brokerId;
    this.loop = loop;
  }

  String getBrokerId() {
    return brokerId;
  }

  boolean isCast() {
    return evidenceNanos.isPresent()
        && loop.getTimeNanos() - evidenceNanos.getAsLong() < EXPIRY_NANOS;
  }

  /** Records that the vote is being stored, or that a listing shows it or the claim. */
  void recordEvidence() {
    evidenceNanos = OptionalLong.of(loop.getTimeNanos());
  }

  void recordFailure() {
    evidenceNanos = OptionalLong.empty();
  }
}
