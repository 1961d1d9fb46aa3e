package io.orderbus.broker.owner.offload;

import io.orderbus.broker.log.PageDirectory;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.read.PageRead;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.PagingChange.CopyPage;
import io.orderbus.protocol.log.ProducerPage;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages of a producer table from expiring. Before retention may mark a checkpoint, a pass
 * copies the pages that precede it to the end of the log, one at a time. The pass ends once the
 * copies are offloaded, so that a restore finds them too.
 */
final class PageCopier {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final StreamContext stream;
  private final Sequencer sequencer;
  private final PageDirectory pages;

  /** The checkpoint of the last complete pass. */
  private LogPosition expirableCheckpoint = new LogPosition(0, 0);

  /** The checkpoint of the running pass. */
  private @Nullable LogPosition passCheckpoint;

  /** The last index of the log when the newest pass had no page left to copy, or 0 before that. */
  private long passEndIndex;

  private long lastCopyIndex;
  private long nextReadNanos;
  private @Nullable PageRead read;

  PageCopier(StreamContext stream, Sequencer sequencer) {
    this.stream = stream;
    this.sequencer = sequencer;
    this.pages = sequencer.getProducers().getPages();
    this.nextReadNanos = stream.broker().clock().getTimeNanos();
  }

  /** Returns a committed checkpoint before which no entry holds a page that is still needed. */
  LogPosition getExpirableCheckpoint() {
    return pages.isEmpty() ? stream.log().getCheckpointPosition() : expirableCheckpoint;
  }

  /** Starts or continues a pass. Call it only for a stream that has a retention. */
  void update() {
    if (passCheckpoint != null && !pages.isEmpty()) {
      stream.timer().requestTick();
    }
    if (pages.isEmpty() || read != null || stream.log().getCommitIndex() < lastCopyIndex) {
      return;
    }
    StreamMetadata metadata = stream.getMetadata();
    if (passCheckpoint == null) {
      if (!isPassDue(metadata)) {
        return;
      }
      // Not the watermark: at a segment header, the entry with that index is no checkpoint.
      passCheckpoint = stream.log().getCheckpointPosition();
      stream.timer().requestTick();
      passEndIndex = 0;
    }
    if (passEndIndex == 0) {
      pages
          .findPageBetween(metadata.getRetainedStart().index(), passCheckpoint.index())
          .ifPresentOrElse(this::startCopy, this::finishCopies);
    } else if (metadata.offloadedIndex() >= passEndIndex) {
      expirableCheckpoint = passCheckpoint;
      passCheckpoint = null;
    }
  }

  void close() {
    if (read != null) {
      read.cancel();
    }
  }

  /** Returns whether retention would accept a mark, and more than the last copies is offloaded. */
  private boolean isPassDue(StreamMetadata metadata) {
    Retention retention = metadata.getRetention();
    LogPosition lastMarked = metadata.getRetainedStart();
    if (!retention.marks().isEmpty()) {
      Retention.Mark mark = retention.marks().getLast();
      if (retention.clockMillis() - mark.clockMillis() < retention.getStepMillis()) {
        return false;
      }
      lastMarked = mark.checkpoint();
    }
    return lastMarked.index() >= expirableCheckpoint.index()
        && (metadata.offloadedIndex() > passEndIndex
            || metadata.offloadedOffset() > expirableCheckpoint.offset());
  }

  private void startCopy(ProducerPage page) {
    boolean hasFullTarget = stream.broker().targets().getFullTargetCount() > 0;
    if (!hasFullTarget && stream.broker().clock().getTimeNanos() - nextReadNanos >= 0) {
      read = new PageRead(stream.reader(), page, rows -> appendCopy(page, rows), _ -> delayRetry());
    }
  }

  private void appendCopy(ProducerPage page, List<ProducerState> rows) {
    read = null;
    if (pages.hasPage(page.pageId())) {
      sequencer.appendPagingChange(new CopyPage(page.pageId(), rows));
      lastCopyIndex = stream.log().getLastIndex();
    }
  }

  private void delayRetry() {
    read = null;
    nextReadNanos = stream.broker().clock().getTimeNanos() + RETRY_DELAY_NANOS;
  }

  private void finishCopies() {
    sequencer.orderCheckpoint();
    passEndIndex = stream.log().getLastIndex();
  }
}
