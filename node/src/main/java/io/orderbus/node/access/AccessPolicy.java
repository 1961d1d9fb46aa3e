package io.orderbus.node.access;

import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.ClientGrants;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rights of all clients, by the names in their certificates, and the revoked certificates. */
public final class AccessPolicy {
  /** For a cluster without TLS, whose clients have no proven name. */
  public static final AccessPolicy UNRESTRICTED =
      new AccessPolicy(Map.of(), ClientRights.ALL, Set.of());

  private final Map<String, ClientRights> rightsByClient;
  private final ClientRights defaultRights;
  private final Set<Revocation> revocations;
  private volatile @Nullable String digest;

  private AccessPolicy(
      Map<String, ClientRights> rightsByClient,
      ClientRights defaultRights,
      Set<Revocation> revocations) {
    this.rightsByClient = Map.copyOf(rightsByClient);
    this.defaultRights = defaultRights;
    this.revocations = revocations;
  }

  /** Returns a policy in which every other client has no right. */
  public static AccessPolicy create(Map<String, ClientRights> rightsByClient) {
    return new AccessPolicy(rightsByClient, ClientRights.NONE, Set.of());
  }

  /**
   * Returns this policy of a rights file with the revocations of {@code stored}, and with its
   * grants if it has any.
   *
   * @throws IllegalArgumentException if a pattern is invalid
   */
  public AccessPolicy withStoredRights(RightsTable stored) {
    if (isUnrestricted()) {
      return this;
    }
    return new AccessPolicy(
        stored.grants().isStored()
            ? stored.grants().clients().stream()
                .collect(Collectors.toMap(ClientGrants::clientName, ClientRights::parse))
            : rightsByClient,
        defaultRights,
        Set.copyOf(stored.revocations()));
  }

  public boolean isUnrestricted() {
    return defaultRights.equals(ClientRights.ALL);
  }

  /** Returns a digest that depends on neither the order nor the formatting of the rights. */
  public String getDigest() {
    String value = digest;
    if (value == null) {
      value = computeDigest();
      digest = value;
    }
    return value;
  }

  private String computeDigest() {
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
    return AccessDigests.computeDigest(grants);
  }

  public Set<String> getClientNames() {
    return rightsByClient.keySet();
  }

  public ClientRights getRights(String clientName) {
    return rightsByClient.getOrDefault(clientName, defaultRights);
  }

  public boolean hasAnyRight(String clientName) {
    return !getRights(clientName).equals(ClientRights.NONE);
  }

  /** Returns the error message for the client, if it lacks {@code right}. */
  public Optional<String> findDenial(String clientName, Right right) {
    return getRights(clientName).includes(right)
        ? Optional.empty()
        : Optional.of("client " + clientName + " has no right to " + right.formatAction());
  }

  /** Returns the error message for the client, if its certificate is revoked. */
  public Optional<String> findRevocation(String clientName, String serialNumber) {
    return revocations.contains(new Revocation(clientName, serialNumber))
        ? Optional.of("certificate %s of client %s is revoked".formatted(serialNumber, clientName))
        : Optional.empty();
  }
}
