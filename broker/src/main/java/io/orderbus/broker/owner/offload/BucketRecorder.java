package io.orderbus.broker.owner.offload;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.TickClock;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import java.util.concurrent.TimeUnit;

/** Records the owner's bucket in its stream's metadata. A cluster's first upload waits for that. */
public final class BucketRecorder {
  private static final long PROPOSAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final TickClock clock;
  private long proposalNanos;

  public BucketRecorder(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    this.clock = stream.broker().clock();
    this.proposalNanos = clock.getTimeNanos() - PROPOSAL_INTERVAL_NANOS;
  }

  static boolean isBucketRecorded(StreamContext stream) {
    return stream
        .getMetadata()
        .findAttribute(RecordedBucket.class)
        .filter(bucket -> bucket.location().equals(stream.broker().bucket().getLocation()))
        .isPresent();
  }

  public void update() {
    if (!clock.hasElapsed(PROPOSAL_INTERVAL_NANOS, proposalNanos) || isBucketRecorded(stream)) {
      return;
    }
    stream
        .broker()
        .bucket()
        .createRecordChange()
        .ifPresent(
            change -> {
              proposalNanos = clock.getTimeNanos();
              proposer.propose(change);
            });
  }
}
