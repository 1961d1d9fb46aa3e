package io.orderbus.broker.owner.proposal;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamTimer;
import io.orderbus.node.ControllerClient;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Allocates an owner's segment ids, and sends its metadata changes to the controllers. */
public final class ChangeProposer {
  private record Proposal(StreamChange change, long sendNanos, Backoff backoff) {}

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(400);

  private final Map<Class<?>, Proposal> lastProposalsByType = new HashMap<>();
  private final TickClock clock;
  private final StreamTimer timer;
  private final ControllerClient controllers;
  private final int streamId;
  private final int epoch;
  private int nextOrdinal;
  private long firstActiveSegmentId;

  public ChangeProposer(StreamContext stream) {
    clock = stream.broker().clock();
    timer = stream.timer();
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
    timer.requestTick();
  }

  public boolean isRetired(long segmentId) {
    return segmentId < firstActiveSegmentId;
  }

  /**
   * Sends {@code change} if it differs from the last one of its type, or if a retry of it is due.
   * Call it at each tick until the metadata shows the change.
   */
  public void propose(StreamChange change) {
    Proposal last = lastProposalsByType.get(change.getClass());
    if (last == null || !last.change.equals(change)) {
      sendProposal(change, new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY));
    } else if (timer.hasElapsed(last.backoff.getDelayNanos(), last.sendNanos)) {
      timer.requestTick();
      if (controllers.tryAcquireRepetition()) {
        sendProposal(change, last.backoff);
      }
    }
  }

  private void sendProposal(StreamChange change, Backoff backoff) {
    timer.requestTick();
    backoff.increaseDelay();
    lastProposalsByType.put(change.getClass(), new Proposal(change, clock.getTimeNanos(), backoff));
    controllers.broadcast(new ProposeChange(streamId, epoch, change));
  }
}
