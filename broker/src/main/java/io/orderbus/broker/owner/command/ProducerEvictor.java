package io.orderbus.broker.owner.command;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.PagingChange.EvictRows;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Bounds a producer table, by evicting the rows that are least likely to be used to a page. It
 * never evicts a live producer, whose reopen would evict another one.
 */
final class ProducerEvictor {
  /** A page takes up to this fraction of a full table. */
  private static final int PAGE_SIZE_DIVISOR = 5;

  /** Every checkpoint lists every page, so no page is smaller than this fraction. */
  private static final int MIN_PAGE_SIZE_DIVISOR = 20;

  private static final Comparator<ProducerState> LONGEST_IDLE_FIRST =
      Comparator.<ProducerState>comparingLong(row -> row.getNewestEpoch().endOffset())
          .thenComparingLong(row -> row.getNewestEpoch().producerEpoch());

  /**
   * A name that was opened more than once is likely to be opened again, and an open epoch with a
   * session timeout ends by itself if its process has crashed.
   */
  private static final Comparator<ProducerState> EVICTION_ORDER =
      Comparator.comparing(ProducerState::open)
          .thenComparing(
              row -> row.open() ? row.sessionTimeoutMillis() > 0 : row.epochs().size() > 1)
          .thenComparing(LONGEST_IDLE_FIRST);

  private final Sequencer sequencer;
  private final TickClock clock;
  private final int maxProducerCount;
  private final long idleTimeoutNanos;

  /** An earlier owner may have received a heartbeat from any epoch until this time. */
  private final long startNanos;

  ProducerEvictor(Sequencer sequencer, BrokerTuning tuning, TickClock clock) {
    this.sequencer = sequencer;
    this.clock = clock;
    this.maxProducerCount = tuning.maxProducerCount();
    this.idleTimeoutNanos = tuning.producerIdleTimeout().toNanos();
    this.startNanos = clock.getTimeNanos();
  }

  /**
   * Ensures that the table can take one more row, or returns false if too many producers are alive.
   * If too few rows are closed, this ends silent epochs: without a session timeout, a crashed
   * producer stays open.
   */
  boolean tryEnsureCapacity() {
    if (sequencer.getProducers().getProducerCount() < maxProducerCount) {
      return true;
    }
    List<Producer> evictable =
        sequencer.getProducers().getRows().stream().filter(row -> !isAlive(row)).toList();
    if (evictable.size() < Math.ceilDiv(maxProducerCount, MIN_PAGE_SIZE_DIVISOR)) {
      return false;
    }
    List<ProducerState> rows = evictable.stream().map(Producer::toState).toList();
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
    return true;
  }

  Failure createFailure(String producerName) {
    return new Failure(
        ErrorCode.LIMIT_EXCEEDED,
        ("cannot open producer %s: live producers fill the stream's table of %d. Close some, or use"
                + " another stream. A crashed producer counts for %d s.")
            .formatted(
                producerName, maxProducerCount, TimeUnit.NANOSECONDS.toSeconds(idleTimeoutNanos)));
  }

  private boolean isAlive(Producer row) {
    return row.isInterrupted()
        || (row.isOpen(row.getProducerEpoch())
            && !clock.hasElapsed(idleTimeoutNanos, Math.max(startNanos, row.getActivityNanos())));
  }

  private ProducerState endEpoch(ProducerState row) {
    ProducerState closedRow = new Producer(row).createClosedState(CloseReason.EVICTED);
    sequencer.appendProducerState(closedRow);
    return closedRow;
  }
}
