package io.orderbus.transport;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds one kind of memory for all client connections of a server together. Past the limit, it
 * evicts the largest connection of the client that holds the most, so that many small connections
 * displace no other client. A client is a name, or without TLS a host. Not thread-safe.
 */
public final class ClientMemoryBudget {
  private static final class Client {
    final Set<Account> accounts = new LinkedHashSet<>();
    long heldBytes;
  }

  private final long limitBytes;
  private final Map<String, Client> clientsByKey = new LinkedHashMap<>();
  private long totalBytes;

  public ClientMemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Starts to count for an open {@code connection}.
   *
   * @param onEviction must release the connection's memory. It runs within {@link
   *     Account#setHeldBytes} of any account.
   */
  public Account openAccount(Connection connection, Runnable onEviction) {
    String name = connection.getPeer().nodeId();
    String key = name.isEmpty() ? "host " + connection.getPeerHost() : name;
    Client client = clientsByKey.computeIfAbsent(key, unused -> new Client());
    Account account = new Account(key, client, onEviction);
    client.accounts.add(account);
    return account;
  }

  private void evictLargestAccount() {
    Client client =
        Collections.max(clientsByKey.values(), Comparator.comparingLong(each -> each.heldBytes));
    Account account =
        Collections.max(client.accounts, Comparator.comparingLong(each -> each.heldBytes));
    account.close();
    account.onEviction.run();
  }

  /** What one connection holds. */
  public final class Account {
    private final String clientKey;
    private final Client client;
    private final Runnable onEviction;
    private long heldBytes;
    private boolean closed;

    private Account(String clientKey, Client client, Runnable onEviction) {
      this.clientKey = clientKey;
      this.client = client;
      this.onEviction = onEviction;
    }

    /** Can evict any account, also this one. Does nothing once this one is closed. */
    public void setHeldBytes(long byteCount) {
      if (!closed) {
        addBytes(byteCount - heldBytes);
        while (totalBytes > limitBytes) {
          evictLargestAccount();
        }
      }
    }

    /**
     * Returns whether over half of the limit is used, and this client has over an equal share of
     * that half. It should then get no more than it needs to progress, so that it is not evicted.
     */
    public boolean isAboveFairShare() {
      return totalBytes > limitBytes / 2 && client.heldBytes * clientsByKey.size() > limitBytes / 2;
    }

    /** Idempotent. */
    public void close() {
      if (client.accounts.remove(this)) {
        closed = true;
        addBytes(-heldBytes);
        if (client.accounts.isEmpty()) {
          clientsByKey.remove(clientKey);
        }
      }
    }

    private void addBytes(long byteCount) {
      heldBytes += byteCount;
      client.heldBytes += byteCount;
      totalBytes += byteCount;
    }
  }
}
