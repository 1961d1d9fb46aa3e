package io.orderbus.benchmark.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Acknowledges each committed batch. It stores no payload, because readers replay the log. */
final class SequencerService implements ClusteredService {
  private final Sequencer sequencer = new Sequencer();
  private final UnsafeBuffer reply = new UnsafeBuffer(new byte[Messages.ACKNOWLEDGEMENT_BYTES]);

  @Override
  public void onSessionMessage(
      @Nullable ClientSession session,
      long timestamp,
      DirectBuffer buffer,
      int index,
      int length,
      Header header) {
    long baseOffset = sequencer.sequenceBatch(buffer, index);
    if (baseOffset != Sequencer.IGNORED && session != null) {
      reply.putBytes(0, buffer, index, Messages.BASE_OFFSET);
      reply.putLong(Messages.BASE_OFFSET, baseOffset);
      // ADMIN_ACTION is a term rotation. After any other failure the producer times out and
      // resends.
      while (session.offer(reply, 0, reply.capacity()) == Publication.ADMIN_ACTION) {
        Thread.onSpinWait();
      }
    }
  }

  @Override
  public void onTakeSnapshot(ExclusivePublication publication) {
    throw new UnsupportedOperationException("a node recovers from the whole log");
  }

  @Override
  public void onStart(Cluster cluster, Image snapshot) {}

  @Override
  public void onSessionOpen(ClientSession session, long timestamp) {}

  @Override
  public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

  @Override
  public void onTimerEvent(long correlationId, long timestamp) {}

  @Override
  public void onRoleChange(Cluster.Role role) {}

  @Override
  public void onTerminate(Cluster cluster) {}
}
