package io.orderbus.node.access;

import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.ClientGrants;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The rights of all clients, by the names in their certificates, and the revoked certificates. */
public final class AccessPolicy {
  /** For a cluster without TLS, whose clients have no proven name. */
  public static final AccessPolicy UNRESTRICTED =
      new AccessPolicy(Map.of(), null, ClientRights.ALL, Set.of());

  /** With stored grants, only those of the clients that were looked up. */
  private final Map<String, ClientRights> rightsByClient;

  /** Null while the file is in force. A large table takes too long to parse on an event loop. */
  private final @Nullable Map<String, ClientGrants> grantsByClient;

  private final ClientRights defaultRights;
  private final Set<Revocation> revocations;
  private volatile @Nullable String digest;

  private AccessPolicy(
      Map<String, ClientRights> rightsByClient,
      @Nullable Map<String, ClientGrants> grantsByClient,
      ClientRights defaultRights,
      Set<Revocation> revocations) {
    this.rightsByClient = rightsByClient;
    this.grantsByClient = grantsByClient;
    this.defaultRights = defaultRights;
    this.revocations = revocations;
  }

  /** Returns a policy in which every other client has no right. */
  public static AccessPolicy create(Map<String, ClientRights> rightsByClient) {
    return new AccessPolicy(new LinkedHashMap<>(rightsByClient), null, ClientRights.NONE, Set.of());
  }

  /**
   * Returns this policy of a rights file with the revocations of {@code stored}, and with its
   * grants if it has any. Their patterns must be valid.
   */
  public AccessPolicy withStoredRights(RightsTable stored) {
    if (isUnrestricted()) {
      return this;
    }
    Set<Revocation> revoked = new HashSet<>(stored.revocations());
    if (!stored.grants().isStored()) {
      return new AccessPolicy(rightsByClient, grantsByClient, defaultRights, revoked);
    }
    Map<String, ClientGrants> grants =
        LinkedHashMap.newLinkedHashMap(stored.grants().clients().size());
    stored.grants().clients().forEach(client -> grants.put(client.clientName(), client));
    return new AccessPolicy(new ConcurrentHashMap<>(), grants, defaultRights, revoked);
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
    getClientNames()
        .forEach(
            name -> {
              ClientRights rights = getRights(name);
              rights.append().forEach(pattern -> grants.add(name + " append " + pattern));
              rights.read().forEach(pattern -> grants.add(name + " read " + pattern));
              rights.administer().forEach(pattern -> grants.add(name + " administer " + pattern));
              if (rights.monitor()) {
                grants.add(name + " monitor");
              }
            });
    return AccessDigests.computeDigest(grants);
  }

  /**
   * Returns up to {@code maxCount} clients whose rights differ in {@code next}: this one's first.
   */
  public List<String> listChangedClients(AccessPolicy next, int maxCount) {
    List<String> names = new ArrayList<>();
    for (AccessPolicy policy : List.of(this, next)) {
      for (String name : policy.getClientNames()) {
        if (names.size() == maxCount) {
          return names;
        }
        if (!hasSameRights(next, name) && !names.contains(name)) {
          names.add(name);
        }
      }
    }
    return names;
  }

  private Set<String> getClientNames() {
    return grantsByClient == null ? rightsByClient.keySet() : grantsByClient.keySet();
  }

  private boolean hasSameRights(AccessPolicy other, String name) {
    return (grantsByClient != null
            && other.grantsByClient != null
            && Objects.equals(grantsByClient.get(name), other.grantsByClient.get(name)))
        || getRights(name).equals(other.getRights(name));
  }

  public ClientRights getRights(String clientName) {
    ClientGrants grants = grantsByClient == null ? null : grantsByClient.get(clientName);
    return grants == null
        ? rightsByClient.getOrDefault(clientName, defaultRights)
        : rightsByClient.computeIfAbsent(clientName, _ -> ClientRights.parse(grants));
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
