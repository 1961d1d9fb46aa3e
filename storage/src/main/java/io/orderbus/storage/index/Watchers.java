package io.orderbus.storage.index;

import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.transport.Connection;
import java.util.Arrays;
import java.util.stream.Stream;

/** The followers' connections that watch one stream, in arrays, since each entry visits them. */
final class Watchers {
  private static final Connection[] NONE = {};

  private Connection[] noticeWatchers = NONE;
  private Connection[] entryWatchers = NONE;
  private Connection[] headerWatchers = NONE;

  /** Returns all watchers. The caller must not change the array. */
  Connection[] getNoticeWatchers() {
    return noticeWatchers;
  }

  /** The same, for those at {@link WatchLevel#ENTRIES}. */
  Connection[] getEntryWatchers() {
    return entryWatchers;
  }

  /** The same, for those at {@link WatchLevel#BATCH_HEADERS}. */
  Connection[] getHeaderWatchers() {
    return headerWatchers;
  }

  void setLevel(Connection connection, WatchLevel level) {
    noticeWatchers = updateArray(noticeWatchers, connection, level != WatchLevel.NONE);
    entryWatchers = updateArray(entryWatchers, connection, level == WatchLevel.ENTRIES);
    headerWatchers = updateArray(headerWatchers, connection, level == WatchLevel.BATCH_HEADERS);
  }

  private static Connection[] updateArray(
      Connection[] watchers, Connection connection, boolean isIncluded) {
    return Stream.concat(
            Arrays.stream(watchers).filter(watcher -> !watcher.equals(connection)),
            isIncluded ? Stream.of(connection) : Stream.empty())
        .toArray(Connection[]::new);
  }
}
