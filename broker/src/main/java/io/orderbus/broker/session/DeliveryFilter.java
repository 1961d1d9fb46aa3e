package io.orderbus.broker.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchFormat;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.SelectionFormat;
import io.orderbus.protocol.log.TagFilter;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what one subscription gets of each entry: all of it, a selection of its records, or
 * nothing. Selections also cover the omitted records, so the reader's position stays gapless. See
 * journal/tag-filter.md.
 */
final class DeliveryFilter {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryFilter.class);

  /** Keeps a selection's record count within an int32. */
  private static final long MAX_OMITTED_RECORDS = 1 << 30;

  private final Subscribe subscribe;
  private final TagFilter tags;
  private final boolean selectsAll;
  private final ByteBufAllocator allocator;
  private final Consumer<Entry> output;
  private final BatchReader batch = new BatchReader();

  /** The offset up to which the reader has been told of every record. */
  private long sentOffset;

  // The last entry, if it was omitted and the reader has not been told so.
  private boolean hasProgress;
  private long omittedIndex;
  private long omittedEndOffset;
  private long omittedMicros;

  /** Passes what the reader gets to {@code output}. Each entry is valid during that call. */
  DeliveryFilter(Subscribe subscribe, ByteBufAllocator allocator, Consumer<Entry> output) {
    this.subscribe = subscribe;
    this.tags = new TagFilter(subscribe.tags());
    this.selectsAll = tags.isSelectingAll();
    this.allocator = allocator;
    this.output = output;
    this.sentOffset = subscribe.fromOffset();
  }

  /** Returns the position of the first entry to pass to {@link #handleEntry}. */
  LogPosition getStartPosition(LogPosition retainedStart) {
    long offset = subscribe.fromOffset();
    if (requestsEventsBefore(retainedStart.index(), retainedStart.offset())) {
      return retainedStart;
    }
    if (!subscribe.producerEvents() || subscribe.fromIndex() != LogPosition.UNKNOWN_INDEX) {
      return new LogPosition(subscribe.fromIndex(), offset);
    }
    // The events at an offset lie between the previous record and the record at that offset.
    return LogPosition.atOffset(offset - 1);
  }

  /** Returns whether the reader needs an event before {@code first}, the entry at its start. */
  boolean lacksEventBefore(Entry first) {
    if (first.getType() != EntryType.CHECKPOINT
        || !requestsEventsBefore(first.getIndex(), first.getBaseOffset())) {
      return false;
    }
    LogPosition lastEvent = Checkpoint.decodeEntry(first).lastEvent();
    return requestsEventsBefore(lastEvent.index() + 1, lastEvent.offset());
  }

  /**
   * Sends an empty selection with index 0. A reader that had no index then has one below the
   * retained start, and a reader from a time learns how late the expired events can be.
   */
  void reportExpiredEvents(Entry retainedStart) {
    sendEmptySelection(0, sentOffset, Checkpoint.decodeEntry(retainedStart).lastEventMicros());
  }

  void handleEntry(Entry entry) {
    if (entry.getTimestampMicros() < omittedMicros) {
      // A reader from a time must see the timestamp that the stream had before this reset.
      sendProgress();
    }
    EntryType type = entry.getType();
    if (type == EntryType.DATA && entry.getEndOffset() > sentOffset) {
      if (selectsAll) {
        sendEntry(entry);
      } else {
        filterEntry(entry);
      }
    } else if (subscribe.producerEvents()) {
      if (type == EntryType.PRODUCER_OPENED || type == EntryType.PRODUCER_CLOSED) {
        sendEntry(entry);
      } else {
        // The reader resumes at an index. An old one could need a cold read at the next broker.
        omitEntry(entry);
      }
    }
  }

  /** Tells the reader of the entries that were omitted since the last one that it got. */
  void sendProgress() {
    if (hasProgress) {
      sendEmptySelection(omittedIndex, omittedEndOffset, omittedMicros);
    }
  }

  /** Returns whether {@link #sendProgress} would send something. */
  boolean hasProgress() {
    return hasProgress;
  }

  /** Returns whether the subscription requests the events at {@code offset} below {@code index}. */
  private boolean requestsEventsBefore(long index, long offset) {
    return subscribe.producerEvents()
        && subscribe.fromOffset() == offset
        && subscribe.fromIndex() < index;
  }

  private void sendEmptySelection(long index, long endOffset, long timestampMicros) {
    ByteBuf selection = allocator.buffer(Entry.HEADER_BYTES).writerIndex(Entry.HEADER_BYTES);
    sendSelection(selection, index, endOffset, timestampMicros);
    selection.release();
  }

  /** The reader filters too, so an unchanged entry is always a valid substitute. */
  private void filterEntry(Entry entry) {
    ByteBuf selection = allocator.buffer().writerIndex(Entry.HEADER_BYTES);
    try {
      int selectedCount = selectRecords(entry.verify(), selection);
      if (selectedCount == 0) {
        omitEntry(entry);
      } else if (selectedCount == entry.getRecordCount()
          || selection.readableBytes() > Limits.MAX_ENTRY_BYTES) {
        sendEntry(entry);
      } else {
        sendSelection(
            selection, entry.getIndex(), entry.getEndOffset(), entry.getTimestampMicros());
      }
    } catch (MalformedDataException e) {
      // A new checksum would hide the damage. The reader finds it, and moves to another broker.
      LOG.error("corrupt entry in memory: streamId={}: {}", subscribe.streamId(), e.getMessage());
      sendEntry(entry);
    } finally {
      selection.release();
    }
  }

  /** Verifies the producers' checksums, which the reader cannot, and copies the tagged records. */
  private int selectRecords(Entry entry, ByteBuf selection) {
    ByteBuf body = entry.getBody();
    boolean selectsUntagged = tags.isSelected(BatchFormat.NO_TAG);
    int selectedCount = 0;
    batch.reset(body);
    for (long base = entry.getBaseOffset(); batch.nextBatch(); base += batch.getRecordCount()) {
      if (batch.hasTags() || selectsUntagged) {
        batch.verifyBatch();
        int earlierCount = selectedCount;
        for (long offset = base; batch.nextRecord(); offset++) {
          if (offset >= sentOffset && tags.isSelected(batch.getRecordTag())) {
            SelectionFormat.writeRecord(selection, (int) (offset - sentOffset), batch, body);
            if (subscribe.detailedSelections()) {
              SelectionFormat.writeDetails(selection, batch.getBaseSequence() + offset - base);
            }
            selectedCount++;
          }
        }
        if (subscribe.detailedSelections() && selectedCount > earlierCount) {
          SelectionFormat.markBatchEnd(selection);
        }
      }
    }
    return selectedCount;
  }

  private void omitEntry(Entry entry) {
    hasProgress = true;
    omittedIndex = entry.getIndex();
    omittedEndOffset = entry.getEndOffset();
    omittedMicros = entry.getTimestampMicros();
    if (omittedEndOffset - sentOffset > MAX_OMITTED_RECORDS) {
      sendProgress();
    }
  }

  private void sendEntry(Entry entry) {
    if (omittedEndOffset > sentOffset) {
      sendProgress();
    }
    hasProgress = false;
    sentOffset = entry.getEndOffset();
    output.accept(entry);
  }

  private void sendSelection(ByteBuf selection, long index, long endOffset, long timestampMicros) {
    int recordCount = (int) (endOffset - sentOffset);
    EntryType type =
        subscribe.detailedSelections() ? EntryType.DETAILED_SELECTION : EntryType.SELECTION;
    output.accept(
        Entry.fillHeader(selection, type, index, sentOffset, recordCount, timestampMicros));
    hasProgress = false;
    sentOffset = endOffset;
  }
}
