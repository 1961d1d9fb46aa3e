package io.orderbus.broker.owner.proposal;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.metadata.Segment;

/** Allocates an owner's segment ids, and sends its metadata changes to the controllers. */
public final class ChangeProposer {
  private final ControllerClient controllers;
  private final int streamId;
  private final int epoch;
  private int nextOrdinal;
  private long firstActiveSegmentId;

  public ChangeProposer(StreamContext stream) {
    controllers = stream.broker().controllers();
    streamId = stream.getStreamId();
    epoch = stream.getMetadata().epoch();
  }

  /** Returns an id above all earlier ones of the stream. */
  public long allocateSegmentId() {
    return Segment.createId(epoch, nextOrdinal++);
  }

  /** Makes the owner roll to a segment whose id is above all that are allocated now. */
  public void retireSegmentIds() {
    firstActiveSegmentId = Segment.createId(epoch, nextOrdinal);
  }

  public boolean isRetired(long segmentId) {
    return segmentId < firstActiveSegmentId;
  }

  /** Sends {@code change} once. The caller repeats it until the metadata shows it. */
  public void propose(StreamChange change) {
    controllers.broadcast(new ProposeChange(streamId, epoch, change));
  }
}
