package io.orderbus.broker.log;

import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.NameFilter;
import io.orderbus.protocol.log.ProducerPage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The pages that hold the evicted rows of a {@link ProducerTable}. */
public final class PageDirectory {
  /** With a full table of the longest rows, a checkpoint still fits in one entry. */
  static final int MAX_BYTES = 768 << 10;

  private final NavigableMap<Long, ProducerPage> pagesById = new TreeMap<>();

  PageDirectory(List<ProducerPage> pages) {
    pages.forEach(this::putPage);
  }

  /** Returns true only if the table has never had a page. */
  public boolean isEmpty() {
    return pagesById.isEmpty();
  }

  /** Returns the pages that may have a row of {@code producerName}, newest first. */
  public List<ProducerPage> findCandidates(String producerName) {
    if (isEmpty()) {
      return List.of();
    }
    NameFilter.Hash hash = NameFilter.Hash.of(producerName);
    return pagesById.reversed().values().stream()
        .filter(page -> page.names().mayContain(hash))
        .toList();
  }

  /** Returns a page whose entry is from {@code startIndex} to {@code endIndex}, exclusive. */
  public Optional<ProducerPage> findPageBetween(long startIndex, long endIndex) {
    return pagesById.values().stream()
        .filter(page -> page.position().index() >= startIndex && page.position().index() < endIndex)
        .findFirst();
  }

  public boolean hasPage(long pageId) {
    return pagesById.containsKey(pageId);
  }

  List<ProducerPage> getPages() {
    return List.copyOf(pagesById.values());
  }

  /** Adds a page, and halves the largest filters until the directory fits in {@link #MAX_BYTES}. */
  void addPage(LogPosition position, List<String> names) {
    putPage(new ProducerPage(position.index(), position, names.size(), NameFilter.of(names)));
    while (pagesById.values().stream().mapToInt(ProducerPage::getByteCount).sum() > MAX_BYTES) {
      ProducerPage page =
          Collections.max(pagesById.values(), Comparator.comparingInt(ProducerPage::getByteCount));
      if (page.names().getByteCount() == 1) {
        return;
      }
      putPage(
          new ProducerPage(
              page.pageId(), page.position(), page.liveRowCount(), page.names().halveSize()));
    }
  }

  void movePage(long pageId, LogPosition position) {
    ProducerPage page = getPage(pageId);
    putPage(new ProducerPage(pageId, position, page.liveRowCount(), page.names()));
  }

  /** Removes a page with its last live row. The only page stays, for {@link #isEmpty}. */
  void releaseRow(long pageId) {
    ProducerPage page = getPage(pageId);
    if (page.liveRowCount() == 1 && pagesById.size() > 1) {
      pagesById.remove(pageId);
    } else {
      putPage(new ProducerPage(pageId, page.position(), page.liveRowCount() - 1, page.names()));
    }
  }

  private ProducerPage getPage(long pageId) {
    ProducerPage page = pagesById.get(pageId);
    if (page == null) {
      throw new InvariantViolationError("the producer table has no page with pageId=" + pageId);
    }
    return page;
  }

  private void putPage(ProducerPage page) {
    pagesById.put(page.pageId(), page);
  }
}
