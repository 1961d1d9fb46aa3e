package io.orderbus.broker.owner.offload;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamTimer;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import java.util.List;

/**
 * Finds the objects that the previous owner has stored above the watermark. The watermark follows
 * the uploads by about as long as the tail cache lasts. So without them, a busy stream's new owner
 * would read its entries back from the targets, and upload them again, while it has the most load.
 *
 * <p>The listing proves nothing: the objects are confirmed like this owner's own.
 */
final class EarlierUploads implements Cancellable {
  private final StreamLog log;
  private final StreamTimer timer;
  private Cancellable listing = Cancellable.NONE;
  private boolean pending;
  private LogPosition end;

  /** Lists the bucket only if this broker has seen an object's worth of unoffloaded entries. */
  EarlierUploads(StreamContext stream) {
    log = stream.log();
    timer = stream.timer();
    end =
        new LogPosition(
            stream.getMetadata().offloadedIndex() + 1, stream.getMetadata().offloadedOffset());
    if (log.countCachedBytes(end.index(), log.getCommitIndex())
            >= stream.broker().tuning().checkpointBytes()
        || !log.getUncachedCheckpointEnds().isEmpty()) {
      pending = true;
      listing = stream.broker().archive().listKeys(stream.getStreamId(), end, this::handleKeys);
    }
  }

  boolean isPending() {
    return pending;
  }

  /** Returns the end of the objects that adjoin the watermark, or the watermark. */
  LogPosition getEnd() {
    return end;
  }

  @Override
  public void cancel() {
    listing.cancel();
  }

  private void handleKeys(List<ObjectKey> keys) {
    pending = false;
    timer.requestTick();
    LogPosition adjoiningEnd = end;
    for (ObjectKey key : keys) {
      if (key.start().index() <= adjoiningEnd.index() && adjoiningEnd.index() < key.end().index()) {
        adjoiningEnd = key.end();
        if (followsCachedCheckpoint(adjoiningEnd)
            || log.getUncachedCheckpointEnds().contains(adjoiningEnd)) {
          end = adjoiningEnd;
        }
      }
    }
  }

  private boolean followsCachedCheckpoint(LogPosition position) {
    Entry last = log.findEntry(position.index() - 1);
    return last != null
        && last.getIndex() <= log.getCommitIndex()
        && last.getType() == EntryType.CHECKPOINT
        && last.getNextPosition().equals(position);
  }
}
