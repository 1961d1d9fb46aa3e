package io.orderbus.storage;

import io.orderbus.protocol.message.TargetMessage.StoreCredit;
import io.orderbus.transport.Connection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Grants each broker a <em>window</em>: the entry bytes that it may send beyond those that have
 * arrived. Credit returns on arrival and not on the sync, so the window covers only the network's
 * round trip. A full write queue closes the windows, and a filling WAL shrinks them.
 */
final class CreditIssuer {
  /** Carries 1 GB/s at a round trip of 2 ms, and delays a request by 17 ms at 1 Gbit/s. */
  static final int MAX_WINDOW_BYTES = 2 << 20;

  /** A full WAL still needs the checkpoints and takeovers that let offload free it. */
  private static final int MIN_SPACE_WINDOW_BYTES = 64 << 10;

  private static final class Account {
    long receivedBytes;
    long limitBytes;
  }

  private final SegmentStore store;
  private final Map<Connection, Account> accounts = new LinkedHashMap<>();

  /** The number of accounts whose {@code receivedBytes} is positive. */
  private int writerCount;

  /** Whether an account was refused credit because the write queue was full. */
  private boolean withheld;

  CreditIssuer(SegmentStore store) {
    this.store = store;
    store.getWriter().setDequeueListener(this::grantWithheldCredit);
  }

  /** Grants the first window of {@code connection}, or adjusts an idle one to the free space. */
  void handleProbe(Connection connection) {
    sendCredit(connection, getAccount(connection), computeWindowBytes());
  }

  /** Accounts for an entry, whether it was stored or not. Renews the window after a quarter. */
  void handleEntry(Connection connection, int entryBytes) {
    Account account = getAccount(connection);
    writerCount += account.receivedBytes == 0 ? 1 : 0;
    account.receivedBytes += entryBytes;
    renewWindowIfDue(connection, account);
  }

  void handleClose(Connection connection) {
    Account account = accounts.remove(connection);
    writerCount -= account != null && account.receivedBytes > 0 ? 1 : 0;
  }

  private Account getAccount(Connection connection) {
    return accounts.computeIfAbsent(connection, _ -> new Account());
  }

  private void grantWithheldCredit() {
    if (withheld) {
      withheld = false;
      accounts.forEach(this::renewWindowIfDue);
    }
  }

  private void renewWindowIfDue(Connection connection, Account account) {
    long windowBytes = computeWindowBytes();
    if (windowBytes > 0 && account.limitBytes - account.receivedBytes <= windowBytes / 4 * 3) {
      sendCredit(connection, account, windowBytes);
    }
  }

  private void sendCredit(Connection connection, Account account, long windowBytes) {
    account.limitBytes = account.receivedBytes + windowBytes;
    connection.send(new StoreCredit(account.limitBytes, store.getWriter().getBaseLatencyNanos()));
  }

  /** All windows together get half the unreserved space, since a takeover writes them again. */
  private long computeWindowBytes() {
    if (store.getWriter().isQueueFull()) {
      withheld = true;
      return 0;
    }
    return Math.clamp(
        store.getUnreservedBytes() / 2 / Math.max(1, writerCount),
        MIN_SPACE_WINDOW_BYTES,
        MAX_WINDOW_BYTES);
  }
}
