package io.orderbus.client;

import io.orderbus.protocol.metadata.RightsTable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and changes the rights that a cluster with TLS stores. A read needs the right {@code
 * monitor}. A change needs {@code administer} on every stream and feature level 5, and is refused
 * if its caller would lose that right. After {@code UNAVAILABLE} it may have taken effect, and can
 * be repeated. Thread-safe.
 */
public interface RightsAdmin {
  /**
   * A process that enforces the rights itself, such as a Kafka endpoint, may use a result of {@link
   * #pollRightsAsync} for this long after the call. Every change waits for that.
   */
  Duration LEASE = RightsTable.LEASE;

  /** One client's rights, with the patterns of a rights file. */
  record Grants(
      String clientName,
      List<String> append,
      List<String> read,
      List<String> administer,
      boolean monitor) {}

  /**
   * One certificate of a client.
   *
   * @param serialNumber in lower-case hexadecimal, without leading zeros
   */
  record Certificate(String clientName, String serialNumber) {}

  /**
   * What the cluster stores.
   *
   * @param changeTime when {@code clients} were stored. If it is empty, each node's rights file is
   *     in force instead.
   */
  record Rights(Optional<Instant> changeTime, List<Grants> clients, List<Certificate> revoked) {}

  /**
   * A standby of the cluster, or its primary.
   *
   * @param id its incarnation, in hexadecimal
   * @param brokerAddresses each as {@code HOST:PORT}
   */
  record PeerCluster(String id, List<String> brokerAddresses) {}

  /**
   * Which nodes enforce a change that is stored.
   *
   * @param unconfirmedNodeIds those that did not confirm it within the request timeout, and through
   *     which the old rights may still be in use
   * @param downNodeIds those that are down or cut off, and serve no client until they have it
   * @param peerClusters these may still serve with the old rights, so repeat the change at each
   */
  record Confirmation(
      List<String> confirmedNodeIds,
      List<String> unconfirmedNodeIds,
      List<String> downNodeIds,
      List<PeerCluster> peerClusters) {}

  Rights getRights();

  CompletableFuture<Rights> getRightsAsync();

  /**
   * Returns the newest rights that this client has seen, after asking one broker for a change. That
   * broker must reach a controller quorum or storage targets in two zones. It returns the same
   * instance while nothing changes.
   */
  CompletableFuture<Rights> pollRightsAsync();

  /** Replaces the rights of all clients, and waits for the nodes. Revocations stay. */
  Confirmation replaceRights(List<Grants> clients);

  CompletableFuture<Confirmation> replaceRightsAsync(List<Grants> clients);

  /** Revokes {@code certificates} for good, and waits for the nodes. Their connections end. */
  Confirmation revokeCertificates(List<Certificate> certificates);

  CompletableFuture<Confirmation> revokeCertificatesAsync(List<Certificate> certificates);

  /** Removes a {@link PeerCluster} that is stopped for good. It is listed again if it returns. */
  Confirmation forgetPeerCluster(String id);

  CompletableFuture<Confirmation> forgetPeerClusterAsync(String id);
}
