package io.orderbus.client;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Inspects and limits the cluster's clients. A listing needs the right {@code monitor}, and a
 * change the right {@code administer} on every stream. Thread-safe.
 */
public interface ClientAdmin {
  /**
   * The connected clients.
   *
   * @param clients ordered by their append rate and then their read rate, highest first
   * @param unreachableBrokerIds the brokers that are not down, and whose clients are missing
   */
  record Listing(List<ClientDescription> clients, List<String> unreachableBrokerIds) {}

  /**
   * The result of a disconnect.
   *
   * @param unreachableBrokerIds the brokers that are not down, and may have kept a connection
   */
  record Disconnection(int connectionCount, List<String> unreachableBrokerIds) {}

  Listing listClients();

  CompletableFuture<Listing> listClientsAsync();

  /**
   * Closes a client's connections. It reconnects if it still runs and has its rights.
   *
   * @param address unless empty, selects only the connections from that IP address
   */
  Disconnection disconnectClient(String clientName, String address);

  CompletableFuture<Disconnection> disconnectClientAsync(String clientName, String address);

  /** Returns the quotas, ordered by name. */
  List<Quota> listQuotas();

  CompletableFuture<List<Quota>> listQuotasAsync();

  /**
   * Changes the rates that are present, and returns the whole quota. {@link Quota#NONE} removes a
   * limit. Any other rate is from 1 kB to 1 TB per second.
   */
  Quota setQuota(
      String clientName, OptionalLong appendBytesPerSecond, OptionalLong replayBytesPerSecond);

  CompletableFuture<Quota> setQuotaAsync(
      String clientName, OptionalLong appendBytesPerSecond, OptionalLong replayBytesPerSecond);

  /** Removes both limits, and returns whether there was one. */
  boolean removeQuota(String clientName);

  CompletableFuture<Boolean> removeQuotaAsync(String clientName);
}
