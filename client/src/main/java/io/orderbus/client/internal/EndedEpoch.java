package io.orderbus.client.internal;

import io.orderbus.client.RejectReason;
import io.orderbus.client.internal.write.TransmittedWrites;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.transport.EventLoop;

/**
 * Reports the outcomes of an ended epoch's unknown writes, while its producer continues in a newer
 * epoch. Their offsets are only in the log, so a broker may have to wait for the object store. No
 * session of an ended epoch becomes available, so every broker of the route is asked in turn.
 */
final class EndedEpoch
    implements SessionTable.Participant, SessionTable.EpochHandler, BrokerSelector.Sessions {
  private final SessionTable sessions;
  private final Route route;
  private final String producerName;
  private final TransmittedWrites writes;
  private final BrokerSelector selector;
  private final DeniedSessions deniedSessions;

  /** Starts sessions for {@code writes}, which is not empty, and takes ownership of it. */
  EndedEpoch(
      EventLoop eventLoop,
      SessionTable sessions,
      Route route,
      String producerName,
      TransmittedWrites writes) {
    this.sessions = sessions;
    this.route = route;
    this.producerName = producerName;
    this.writes = writes;
    this.selector = new BrokerSelector(eventLoop, route, this);
    this.deniedSessions = new DeniedSessions(selector, this, eventLoop.getTimeNanos());
    sessions.addParticipant(this);
    sessions.addEpoch(route.getStreamId(), writes.getProducerEpoch(), this);
    selector.start();
  }

  /** Returns whether it has stopped. It does so by itself after the last outcome. */
  boolean isStopped() {
    return writes.isEmpty();
  }

  /** Ends the sessions, and reports no further outcome. Idempotent. */
  void stop() {
    selector.stop();
    sessions.removeEpoch(route.getStreamId(), writes.getProducerEpoch());
    sessions.removeParticipant(this);
    writes.clear();
  }

  @Override
  public void handleAck(long baseSequence, int recordCount, long baseOffset) {
    if (writes.isNewAck(baseSequence, recordCount)) {
      writes.commitWrites(recordCount, baseOffset);
      if (writes.isEmpty()) {
        stop();
      }
    }
  }

  @Override
  public void handleSuspended(BrokerLink broker, SuspendReason reason) {
    if (reason == SuspendReason.SEARCHING) {
      selector.setReading(broker);
    } else if (reason == SuspendReason.PERMISSION_DENIED) {
      deniedSessions.addSession(broker);
    }
  }

  /** Writes remain here only if the producer was fenced, and so got no final sequence. */
  @Override
  public void handleEnded(ClientMessage.ProducerEnded ended) {
    writes.checkEnd(ended.lastSequence());
    writes.rejectWritesAbove(ended.lastSequence(), RejectReason.FENCED);
    stop();
  }

  @Override
  public void handleExpired(long ackedSequence) {
    // Otherwise another session has acknowledged the expired write.
    if (ackedSequence == writes.getAckedSequence()) {
      writes.reportExpired();
      stop();
    }
  }

  @Override
  public void handleTick(long nowNanos) {
    selector.updateSessions();
    deniedSessions.restartIfDue(nowNanos, DeniedSessions.IDLE_INTERVAL_NANOS);
  }

  @Override
  public void handleLinkChange(BrokerLink broker) {
    selector.handleLinkChange(broker);
  }

  @Override
  public void beginClose() {
    // The producer calls stop when its own close finishes.
  }

  @Override
  public void abort(String message) {
    writes.clear();
  }

  @Override
  public void attach(BrokerLink broker) {
    broker.send(route.createAttachment(producerName, writes));
  }

  @Override
  public void detach(BrokerLink broker) {
    broker.send(new ClientMessage.DetachProducer(route.getStreamId(), writes.getProducerEpoch()));
  }
}
