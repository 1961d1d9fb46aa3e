package io.orderbus.broker.read;

import io.orderbus.protocol.log.ProducerPage;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.transport.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Shares the reads of one stream's committed producer pages, and keeps the last results. Thousands
 * of names can need one page at once, and a read for each would outlast their write timeouts.
 */
final class PageCache {
  private static final int MAX_PAGE_COUNT = 2;

  /** One read, and the searches that wait for it. */
  private final class SharedRead {
    private final long pageId;
    private final long entryIndex;
    private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
    private final PageRead read;

    SharedRead(ProducerPage page) {
      this.pageId = page.pageId();
      this.entryIndex = page.position().index();
      this.read =
          new PageRead(
              reader,
              page,
              this::handleRows,
              failure -> notifyWaiters(waiter -> waiter.onFailure.accept(failure)));
    }

    void removeWaiter(Waiter waiter) {
      if (waiters.remove(waiter) && waiters.isEmpty()) {
        readsByEntryIndex.remove(entryIndex, this);
        read.cancel();
      }
    }

    private void handleRows(List<ProducerState> rows) {
      rowsByPageId.putLast(pageId, rows);
      if (rowsByPageId.size() > MAX_PAGE_COUNT) {
        rowsByPageId.pollFirstEntry();
      }
      notifyWaiters(waiter -> waiter.callback.accept(rows));
    }

    private void notifyWaiters(Consumer<Waiter> action) {
      readsByEntryIndex.remove(entryIndex);
      // A callback can cancel other waiters.
      while (!waiters.isEmpty()) {
        action.accept(waiters.removeFirst());
      }
    }
  }

  private record Waiter(Consumer<List<ProducerState>> callback, Consumer<Failure> onFailure) {}

  private final LogReader reader;
  private final SequencedMap<Long, List<ProducerState>> rowsByPageId = new LinkedHashMap<>();
  private final Map<Long, SharedRead> readsByEntryIndex = new HashMap<>();

  PageCache(LogReader reader) {
    this.reader = reader;
  }

  Optional<List<ProducerState>> findRows(ProducerPage page) {
    return Optional.ofNullable(rowsByPageId.get(page.pageId()));
  }

  /** Starts or joins a {@link PageRead}. One of the callbacks runs once, in a later task. */
  Cancellable readRows(
      ProducerPage page, Consumer<List<ProducerState>> callback, Consumer<Failure> onFailure) {
    SharedRead read =
        readsByEntryIndex.computeIfAbsent(page.position().index(), _ -> new SharedRead(page));
    var waiter = new Waiter(callback, onFailure);
    read.waiters.add(waiter);
    return () -> read.removeWaiter(waiter);
  }
}
