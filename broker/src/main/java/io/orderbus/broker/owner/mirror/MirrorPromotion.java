package io.orderbus.broker.owner.mirror;

import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.message.StreamChange.EndGeneration;
import io.orderbus.protocol.message.StreamChange.RestartMirror;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Ends a mirror's generation in a promoted cluster. An earlier owner can have stored the descriptor
 * of a {@link MirrorRestart} without its proposal. If that passes an origin, it would sort after
 * the promoted stream's descriptors, and a restore would omit records. So that restart comes first.
 */
final class MirrorPromotion implements Cancellable {
  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final Cancellable request;
  private @Nullable StreamChange change;

  MirrorPromotion(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    var known = StreamDescriptor.of(stream.broker().config().clusterId(), stream.getMetadata());
    this.request =
        stream.broker().archive().findDescriptor(known, last -> selectChange(last.orElse(known)));
  }

  /** Call it at each tick, once the log gets no further entry. */
  void update() {
    if (change != null && stream.log().getCommitIndex() == stream.log().getLastIndex()) {
      proposer.propose(change);
    }
  }

  @Override
  public void cancel() {
    request.cancel();
  }

  private void selectChange(StreamDescriptor last) {
    StreamMetadata metadata = stream.getMetadata();
    boolean isOfAbandonedRestart =
        last.origins().size() > metadata.getOrigins().size()
            && last.start().index() > stream.log().getLastIndex();
    change =
        isOfAbandonedRestart
            ? new RestartMirror(last.origins(), last.start())
            : new EndGeneration();
    stream.timer().requestTick();
  }
}
