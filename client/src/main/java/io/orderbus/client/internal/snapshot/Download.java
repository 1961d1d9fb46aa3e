package io.orderbus.client.internal.snapshot;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.message.Command.ReadSnapshotPart;
import io.orderbus.protocol.message.Result.SnapshotPartRead;
import io.orderbus.protocol.metadata.Snapshot;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Requests the parts of one snapshot in order, a window ahead of their consumer. */
final class Download {
  private final BrokerChannel channel;
  private final Timeouts timeouts;
  private final int streamId;
  private final Snapshot snapshot;
  private final PartWindow window = new PartWindow();
  private final Queue<CompletableFuture<ByteBuf>> requestedParts = new ArrayDeque<>();
  private int nextPartIndex;

  Download(BrokerChannel channel, Timeouts timeouts, int streamId, Snapshot snapshot) {
    this.channel = channel;
    this.timeouts = timeouts;
    this.streamId = streamId;
    this.snapshot = snapshot;
  }

  /** Returns the next part, which must exist. It is not verified yet. */
  CompletableFuture<ByteBuf> takePart() {
    while (requestedParts.size() < window.getPartCount()
        && nextPartIndex < snapshot.getPartCount()) {
      requestedParts.add(
          channel
              .call(
                  new ReadSnapshotPart(streamId, snapshot.getId(), nextPartIndex++),
                  SnapshotPartRead.class,
                  timeouts.getTransferNanos())
              .thenApply(
                  read -> {
                    window.applyGrant(read.windowPartCount());
                    return read.part();
                  }));
    }
    return requestedParts.remove();
  }

  void close() {
    channel.close();
  }
}
