package io.orderbus.broker.log;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.EpochShifts;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.TimestampResets;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A stream's producers as of one entry: the resident rows, and the pages of the evicted ones. */
public final class ProducerTable {
  private final Map<String, Producer> producersByName = new TreeMap<>();
  private final LongObjectMap<Producer> openProducersByEpoch = new LongObjectHashMap<>();
  private final PageDirectory pages;
  private final ReaderTable readers;
  private EpochShifts epochShifts;
  private LogPosition lastEvent;
  private long lastRecordMicros;
  private long lastEventMicros;

  public ProducerTable(Checkpoint checkpoint) {
    pages = new PageDirectory(checkpoint.pages());
    readers = new ReaderTable(checkpoint.readers());
    epochShifts = checkpoint.epochShifts();
    lastEvent = checkpoint.lastEvent();
    lastRecordMicros = checkpoint.lastRecordMicros();
    lastEventMicros = checkpoint.lastEventMicros();
    checkpoint.producers().forEach(this::put);
  }

  /** Returns the row of {@code name}, unless it is evicted. */
  public @Nullable Producer findByName(String name) {
    return producersByName.get(name);
  }

  /** Returns the producer whose open epoch is {@code producerEpoch}. */
  public @Nullable Producer findOpen(long producerEpoch) {
    return openProducersByEpoch.get(producerEpoch);
  }

  /** Returns the name of the resident row that lists {@code producerEpoch}, open or not. */
  public Optional<String> findNameOfEpoch(long producerEpoch) {
    return Optional.ofNullable(findOpen(producerEpoch))
        .or(
            () ->
                producersByName.values().stream()
                    .filter(row -> row.listsEpoch(producerEpoch))
                    .findFirst())
        .map(Producer::getName);
  }

  public Collection<Producer> getRows() {
    return Collections.unmodifiableCollection(producersByName.values());
  }

  public int getProducerCount() {
    return producersByName.size();
  }

  /** Replaces the row of {@code state}'s producer. */
  public void put(ProducerState state) {
    Producer producer = new Producer(state);
    Producer previous = producersByName.put(state.name(), producer);
    if (previous != null) {
      openProducersByEpoch.remove(previous.getProducerEpoch());
      if (previous.getLastSequence() == producer.getLastSequence()) {
        producer.setIndexPosition(previous.getIndexPosition());
      }
    }
    if (state.open()) {
      openProducersByEpoch.put(producer.getProducerEpoch(), producer);
    }
  }

  /** Applies the entry at {@code position}, which opens or closes an epoch. */
  public void applyState(ProducerState state, LogPosition position) {
    lastEvent = position;
    if (state.open()) {
      epochShifts = epochShifts.applyOpen(position.index(), state.getNewestEpoch().producerEpoch());
    }
    put(state);
  }

  /** Call it for each entry, in order. */
  public void recordTimestamp(EntryType type, long timestampMicros) {
    if (type == EntryType.DATA || type == EntryType.BATCH_HEADERS) {
      lastRecordMicros = timestampMicros;
    } else if (type == EntryType.PRODUCER_OPENED || type == EntryType.PRODUCER_CLOSED) {
      lastEventMicros = timestampMicros;
    }
  }

  public EpochShifts getEpochShifts() {
    return epochShifts;
  }

  /** Returns the named readers, which every checkpoint holds beside the producers. */
  public ReaderTable getReaders() {
    return readers;
  }

  public PageDirectory getPages() {
    return pages;
  }

  /** Applies {@code change}, which is the entry at {@code position}. */
  public void applyChange(PagingChange change, LogPosition position) {
    switch (change) {
      case PagingChange.EvictRows(List<ProducerState> rows) -> {
        List<String> names = rows.stream().map(ProducerState::name).toList();
        names.forEach(producersByName::remove);
        pages.addPage(position, names);
      }
      case PagingChange.LoadRow(long pageId, ProducerState row) -> {
        put(row);
        pages.releaseRow(pageId);
      }
      case PagingChange.CopyPage copy -> pages.movePage(copy.pageId(), position);
    }
  }

  /** Returns the table as a checkpoint without timestamp resets. */
  public Checkpoint toCheckpoint() {
    return new Checkpoint(
        producersByName.values().stream().map(Producer::toState).toList(),
        pages.getPages(),
        TimestampResets.NONE,
        epochShifts,
        lastEvent,
        lastRecordMicros,
        lastEventMicros,
        /* offloadedIndex= */ 0,
        readers.listRows());
  }
}
