package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.PagingChange.EvictRows;
import io.orderbus.protocol.log.ProducerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Bounds a producer table, by evicting the rows that are least likely to be used to a page. */
final class ProducerEvictor {
  /** A page takes this fraction of a full table. */
  private static final int PAGE_SIZE_DIVISOR = 5;

  private static final Comparator<ProducerState> LONGEST_IDLE_FIRST =
      Comparator.<ProducerState>comparingLong(row -> row.getNewestEpoch().endOffset())
          .thenComparingLong(row -> row.getNewestEpoch().producerEpoch());

  /**
   * A name that was opened more than once is likely to be opened again, and an open epoch with a
   * session timeout is alive.
   */
  private static final Comparator<ProducerState> EVICTION_ORDER =
      Comparator.comparing(ProducerState::open)
          .thenComparing(
              row -> row.open() ? row.sessionTimeoutMillis() > 0 : row.epochs().size() > 1)
          .thenComparing(LONGEST_IDLE_FIRST);

  private final Sequencer sequencer;
  private final int maxProducerCount;

  ProducerEvictor(Sequencer sequencer, int maxProducerCount) {
    this.sequencer = sequencer;
    this.maxProducerCount = maxProducerCount;
  }

  /**
   * Ensures that the table can take one more row. If too few rows are closed, this ends the epochs
   * that have been idle for longest: without a session timeout, a crashed producer stays open.
   */
  void ensureCapacity() {
    if (sequencer.getProducers().getProducerCount() < maxProducerCount) {
      return;
    }
    List<ProducerState> rows = sequencer.getProducers().toCheckpoint().producers();
    Stream<ProducerState> idleRows =
        rows.stream()
            .filter(ProducerState::open)
            .sorted(LONGEST_IDLE_FIRST)
            .limit(Math.ceilDiv(maxProducerCount, 2));
    List<ProducerState> candidates =
        Stream.concat(rows.stream().filter(row -> !row.open()), idleRows)
            .sorted(EVICTION_ORDER)
            .limit(Math.ceilDiv(maxProducerCount, PAGE_SIZE_DIVISOR))
            .toList();
    List<ProducerState> closedRows = new ArrayList<>();
    for (ProducerState row : candidates) {
      closedRows.add(row.open() ? endEpoch(row) : row);
    }
    sequencer.appendPagingChange(new EvictRows(closedRows));
  }

  private ProducerState endEpoch(ProducerState row) {
    ProducerState closedRow = new Producer(row).createClosedState(CloseReason.EVICTED);
    sequencer.appendProducerState(closedRow);
    return closedRow;
  }
}
