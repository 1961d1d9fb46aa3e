package io.orderbus.broker.owner.offload;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;

/** Records the owner's bucket in its stream's metadata. A cluster's first upload waits for that. */
public final class BucketRecorder {
  private final StreamContext stream;
  private final ChangeProposer proposer;

  /** The last version of the stream's metadata that was found to record the bucket. */
  private long recordedVersion = -1;

  public BucketRecorder(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
  }

  static boolean isBucketRecorded(StreamContext stream) {
    return stream
        .getMetadata()
        .findAttribute(RecordedBucket.class)
        .filter(bucket -> bucket.location().equals(stream.broker().bucket().getLocation()))
        .isPresent();
  }

  public void update() {
    long version = stream.getMetadata().version();
    if (version == recordedVersion || isBucketRecorded(stream)) {
      recordedVersion = version;
    } else {
      stream.timer().requestTick();
      stream
          .broker()
          .bucket()
          .createRecordChange(stream.getStreamId())
          .ifPresent(proposer::propose);
    }
  }
}
