package io.orderbus.broker.path;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.protocol.message.Command.PingTarget;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.function.Consumer;

/**
 * Tests whether the route of a connected link carries a rate, since an idle link shows no capacity.
 * It sends padding on a connection of its own, so that no entry waits behind it. Only the padding
 * of one round and the link's round trip is in flight, so it displaces little on a shared route.
 */
final class LinkProbe {
  /** One round for each heartbeat interval, so 1 s by default. */
  private static final int ROUND_COUNT = 40;

  /** The probe fails if more rounds than this are due and have not arrived. */
  private static final int MAX_LAG_ROUND_COUNT = 12;

  /**
   * The limit at the end. Links that share a bottleneck fall behind together, and the last one must
   * not pass because the failure of the others has left it all the capacity.
   */
  private static final int MAX_FINAL_LAG_ROUND_COUNT = 8;

  private static final ByteBuf PADDING = Unpooled.wrappedBuffer(new byte[64 << 10]);

  private final Link measuredLink;
  private final ExpectedPeer peer;
  private final Link link;
  private final SyncTimeouts timeouts;
  private final long roundNanos;
  private final long bytesPerRound;
  private final Consumer<Boolean> callback;
  private final Cancellable timer;
  private int connectRoundCount;
  private int roundCount;
  private long sentBytes;
  private long deliveredBytes;

  /** Starts the probe, which ends by itself. */
  LinkProbe(
      BrokerContext broker,
      Network network,
      Link measuredLink,
      long bytesPerSecond,
      Consumer<Boolean> callback) {
    this.measuredLink = measuredLink;
    this.callback = callback;
    peer = new ExpectedPeer(measuredLink.getPeer().role(), measuredLink.getPeer().nodeId());
    link = new Link(broker.eventLoop(), network, measuredLink.getAddress(), peer);
    timeouts = SyncTimeouts.of(broker.config());
    roundNanos = broker.config().getHeartbeatIntervalNanos();
    bytesPerRound = (long) (bytesPerSecond * (roundNanos / 1e9));
    timer = broker.eventLoop().scheduleRepeating(roundNanos, this::sendRound);
  }

  private void sendRound() {
    if (roundCount == 0 && !link.isConnected() && ++connectRoundCount < ROUND_COUNT) {
      return;
    }
    int maxLagCount = roundCount < ROUND_COUNT ? MAX_LAG_ROUND_COUNT : MAX_FINAL_LAG_ROUND_COUNT;
    boolean hasFailed = deliveredBytes < (roundCount - maxLagCount) * bytesPerRound;
    if (hasFailed || ++roundCount > ROUND_COUNT) {
      timer.cancel();
      link.close();
      callback.accept(!hasFailed);
    } else {
      sendPadding();
    }
  }

  private void sendPadding() {
    long roundTripNanos =
        Math.min(measuredLink.getMeter().getRoundTripNanos(), timeouts.congestedNanos());
    long windowBytes = (1 + roundTripNanos / roundNanos) * bytesPerRound;
    long sendLimit = Math.min(roundCount * bytesPerRound, deliveredBytes + windowBytes);
    while (sentBytes < sendLimit && link.isWritable()) {
      int byteCount = (int) Math.min(sendLimit - sentBytes, PADDING.capacity());
      sentBytes += byteCount;
      ByteBuf padding = PADDING.slice(0, byteCount);
      link.call(
          peer.role() == Role.STORAGE ? new PingTarget(padding) : new PingBroker(padding),
          timeouts.failedNanos(),
          result -> {
            if (!(result instanceof Result.Failure)) {
              deliveredBytes += byteCount;
              sendPadding();
            }
          });
    }
  }
}
