package io.orderbus.broker.owner.offload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.bundle.BundleWriter;
import io.orderbus.archive.bundle.TailBundle;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.StreamMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of a stream that waits for the {@link OffloadPacer} into the broker's bundles,
 * once in each checkpoint interval. So a restore loses no more of it than of any other stream.
 */
final class TailCopier {
  /** Only a stream that is or was just busy has more, and its own objects hold that. */
  private static final int MAX_PART_BYTES = 1 << 20;

  private final StreamContext stream;
  private final BundleWriter bundles;
  private final long intervalNanos;
  private @Nullable LogCursor cursor;
  private LogPosition copiedEnd = LogPosition.FIRST;
  private long attemptNanos;

  TailCopier(StreamContext stream) {
    this.stream = stream;
    this.bundles = stream.broker().bundleWriter();
    this.intervalNanos =
        stream.broker().tuning().checkpointInterval().toNanos() - bundles.getIntervalNanos();
    this.attemptNanos = stream.broker().clock().getTimeNanos() - intervalNanos;
  }

  /** Copies the new entries above the watermark, if they are due. An upload may never finish. */
  void copyEntries() {
    StreamMetadata metadata = stream.getMetadata();
    LogPosition start =
        Coverage.getLater(
            copiedEnd, new LogPosition(metadata.offloadedIndex() + 1, metadata.offloadedOffset()));
    long lastIndex = stream.log().getCommitIndex();
    if (cursor != null
        || lastIndex < start.index()
        || !stream.timer().hasElapsed(intervalNanos, attemptNanos)) {
      return;
    }
    attemptNanos = stream.broker().clock().getTimeNanos();
    if (bundles.acceptsPart()) {
      ByteBuf entries = Unpooled.buffer();
      cursor =
          stream
              .reader()
              .openCursor(
                  WorkClass.OFFLOAD, start, entry -> addEntry(start, lastIndex, entries, entry));
      cursor.resumeLater();
    } else {
      stream.timer().requestTick();
    }
  }

  void cancelCopy() {
    if (cursor != null) {
      cursor.cancel();
      cursor = null;
    }
  }

  private boolean addEntry(LogPosition start, long lastIndex, ByteBuf entries, Entry entry) {
    entries.writeBytes(entry.bytes(), entry.bytes().readerIndex(), entry.getLength());
    if (entry.getIndex() < lastIndex && entries.readableBytes() < MAX_PART_BYTES) {
      return true;
    }
    if (bundles.acceptsPart()) {
      copiedEnd = entry.getNextPosition();
      bundles.addPart(new TailBundle.Part(stream.getStreamId(), start, copiedEnd, entries));
    }
    cancelCopy();
    stream.timer().requestTick();
    return false;
  }
}
