package io.orderbus.kafka.request;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the bytes of the requests and responses that all connections hold. Past the limit, it
 * evicts the one that holds most, so that no client can make another wait. Thread-safe.
 */
public final class BufferBudget {
  /** The bytes of one connection. */
  public final class Account implements AutoCloseable {
    private final Runnable onEvicted;
    private long byteCount;

    private Account(Runnable onEvicted) {
      this.onEvicted = onEvicted;
    }

    /** A negative count releases bytes. Does nothing once this is closed or evicted. */
    public void addBytes(long addedCount) {
      synchronized (BufferBudget.this) {
        if (accounts.contains(this)) {
          byteCount += addedCount;
          usedBytes += addedCount;
          evictLargestAccounts();
        }
      }
    }

    /** Returns whether a response should end early, which keeps ordinary load below the limit. */
    public boolean isBudgetShort() {
      synchronized (BufferBudget.this) {
        return usedBytes > limitBytes / 2;
      }
    }

    @Override
    public void close() {
      synchronized (BufferBudget.this) {
        if (accounts.remove(this)) {
          usedBytes -= byteCount;
        }
      }
    }
  }

  private final long limitBytes;
  private final Set<Account> accounts = new HashSet<>();
  private long usedBytes;

  public BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** {@code onEvicted} must close the connection, and must not block. */
  public synchronized Account openAccount(Runnable onEvicted) {
    var account = new Account(onEvicted);
    accounts.add(account);
    return account;
  }

  private void evictLargestAccounts() {
    while (usedBytes > limitBytes) {
      Account largest = Collections.max(accounts, Comparator.comparingLong(each -> each.byteCount));
      largest.close();
      largest.onEvicted.run();
    }
  }
}
