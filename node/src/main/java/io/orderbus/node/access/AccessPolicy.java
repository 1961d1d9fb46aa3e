package io.orderbus.node.access;

import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.health.AccessDigests;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The rights of all clients, by the names in their certificates. */
public final class AccessPolicy {
  /** For a cluster without TLS, whose clients have no proven name. */
  public static final AccessPolicy UNRESTRICTED = new AccessPolicy(Map.of(), ClientRights.ALL);

  private final Map<String, ClientRights> rightsByClient;
  private final ClientRights defaultRights;
  private final String digest;

  private AccessPolicy(Map<String, ClientRights> rightsByClient, ClientRights defaultRights) {
    this.rightsByClient = Map.copyOf(rightsByClient);
    this.defaultRights = defaultRights;
    this.digest = AccessDigests.computeDigest(formatGrants(rightsByClient));
  }

  /** Returns a policy in which every other client has no right. */
  public static AccessPolicy create(Map<String, ClientRights> rightsByClient) {
    return new AccessPolicy(rightsByClient, ClientRights.NONE);
  }

  public boolean isUnrestricted() {
    return defaultRights.equals(ClientRights.ALL);
  }

  /** Returns a digest that depends on neither the order nor the formatting of the rights. */
  public String getDigest() {
    return digest;
  }

  /** Returns one line for each right of each client, in no defined order. */
  private static List<String> formatGrants(Map<String, ClientRights> rightsByClient) {
    List<String> grants = new ArrayList<>();
    rightsByClient.forEach(
        (name, rights) -> {
          rights.append().forEach(pattern -> grants.add(name + " append " + pattern));
          rights.read().forEach(pattern -> grants.add(name + " read " + pattern));
          rights.administer().forEach(pattern -> grants.add(name + " administer " + pattern));
          if (rights.monitor()) {
            grants.add(name + " monitor");
          }
        });
    return grants;
  }

  public boolean hasAnyRight(String clientName) {
    return !rightsByClient.getOrDefault(clientName, defaultRights).equals(ClientRights.NONE);
  }

  /** Returns the error message for the client, if it lacks {@code right}. */
  public Optional<String> findDenial(String clientName, Right right) {
    return rightsByClient.getOrDefault(clientName, defaultRights).includes(right)
        ? Optional.empty()
        : Optional.of("client " + clientName + " has no right to " + right.formatAction());
  }
}
