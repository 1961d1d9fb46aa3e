package io.orderbus.protocol.metadata;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.codec.Since;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The clients' rights and revoked certificates that a cluster stores. Every change is a merge, in
 * which the later grants win and revocations accumulate. So repeated and delayed commands are
 * harmless, and a primary and its standby converge.
 *
 * @param revocations ordered by name and serial number
 * @param version the metadata version of the last change, or 0
 * @param peers the other clusters that a change must reach, ordered by incarnation. Each cluster
 *     has its own list.
 */
public record RightsTable(
    Grants grants, List<Revocation> revocations, long version, @Since(6) List<PeerCluster> peers) {
  public static final RightsTable NONE = new RightsTable(Grants.NONE, List.of(), 0);

  /** The first feature level at which a cluster stores a table. */
  public static final int FEATURE_LEVEL = 5;

  /** The first feature level at which every broker needs a lease, and targets store the table. */
  public static final int LEASE_FEATURE_LEVEL = 6;

  /** A broker or endpoint uses a copy for this long after it has asked. A change waits for that. */
  public static final Duration LEASE = Duration.ofSeconds(2);

  /**
   * The rights of all clients.
   *
   * @param changeTimeMillis above that of the grants which they replace. It is 0 if none are
   *     stored, and the nodes' rights files are then in force.
   * @param nonce orders two changes with the same time
   */
  public record Grants(long changeTimeMillis, long nonce, List<ClientGrants> clients) {
    public static final Grants NONE = new Grants(0, 0, List.of());

    public boolean isStored() {
      return changeTimeMillis > 0;
    }

    public boolean isAfter(Grants other) {
      return changeTimeMillis == other.changeTimeMillis
          ? isStored() && nonce > other.nonce
          : changeTimeMillis > other.changeTimeMillis;
    }
  }

  /** One client's rights, with the patterns of a rights file. */
  public record ClientGrants(
      String clientName,
      List<String> append,
      List<String> read,
      List<String> administer,
      boolean monitor) {
    private long countBytes() {
      return Integer.BYTES
          + clientName.length()
          + countBytes(append)
          + countBytes(read)
          + countBytes(administer);
    }

    private static long countBytes(List<String> patterns) {
      long byteCount = 0;
      for (String pattern : patterns) {
        byteCount += Integer.BYTES + pattern.length();
      }
      return byteCount;
    }
  }

  /**
   * One certificate of a client.
   *
   * @param serialNumber in lower-case hexadecimal, without leading zeros
   */
  public record Revocation(String clientName, String serialNumber) {
    private static final Pattern SERIAL_NUMBER = Pattern.compile("0|[1-9a-f][0-9a-f]{0,39}");
    private static final Comparator<Revocation> ORDER =
        Comparator.comparing(Revocation::clientName).thenComparing(Revocation::serialNumber);

    private void checkLimits() {
      Limits.checkName("a client name", clientName);
      if (!SERIAL_NUMBER.matcher(serialNumber).matches()) {
        throw new IllegalArgumentException(
            "a serial number must have 1 to 40 hexadecimal digits: \"%s\"".formatted(serialNumber));
      }
    }
  }

  /**
   * A standby of this cluster, or its primary.
   *
   * @param revision orders the entries of one incarnation. It follows that cluster's metadata
   *     version.
   * @param brokerAddresses empty once an operator has declared that it is gone
   */
  public record PeerCluster(long incarnation, long revision, List<Address> brokerAddresses) {
    private static final Comparator<PeerCluster> ORDER =
        Comparator.comparingLong(PeerCluster::revision)
            .thenComparing(peer -> !peer.isForgotten())
            .thenComparing(peer -> peer.brokerAddresses.toString());

    public boolean isForgotten() {
      return brokerAddresses.isEmpty();
    }
  }

  /** Creates a table without peers. */
  public RightsTable(Grants grants, List<Revocation> revocations, long version) {
    this(grants, revocations, version, List.of());
  }

  /** Returns a change that merges only {@code peer}. */
  public static RightsTable ofPeer(PeerCluster peer) {
    return new RightsTable(Grants.NONE, List.of(), 0, List.of(peer));
  }

  public Optional<PeerCluster> findPeer(long incarnation) {
    return peers.stream().filter(peer -> peer.incarnation == incarnation).findAny();
  }

  /** Returns 0 for {@link #NONE}. Unlike the version, it also tells two clusters' tables apart. */
  public long computeFingerprint() {
    return version + 31 * (grants.nonce + ((long) revocations.size() << 32));
  }

  /** Returns whether merging {@code other} would change nothing. */
  public boolean includesWithPeers(RightsTable other) {
    return includes(other) && mergePeers(other).equals(peers);
  }

  /** Returns whether this has the grants and revocations of {@code other}, or later ones. */
  public boolean includes(RightsTable other) {
    return !other.grants.isAfter(grants)
        && (revocations.equals(other.revocations)
            || new HashSet<>(revocations).containsAll(other.revocations));
  }

  public RightsTable merge(RightsTable other, long newVersion) {
    return new RightsTable(
        other.grants.isAfter(grants) ? other.grants : grants,
        Stream.concat(revocations.stream(), other.revocations.stream())
            .distinct()
            .sorted(Revocation.ORDER)
            .toList(),
        newVersion,
        mergePeers(other));
  }

  /**
   * Merges another copy of the same cluster's table. The later one lacks changes of the earlier one
   * only after a loss of metadata. Returns this instance if nothing changes.
   */
  public RightsTable mergeCopy(RightsTable other) {
    if (other.version > version) {
      return other.includesWithPeers(this) ? other : merge(other, other.version);
    }
    return other.version == 0 || includesWithPeers(other) ? this : merge(other, version);
  }

  private List<PeerCluster> mergePeers(RightsTable other) {
    Map<Long, PeerCluster> peersByIncarnation = new TreeMap<>();
    Stream.concat(peers.stream(), other.peers.stream())
        .forEach(
            peer ->
                peersByIncarnation.merge(
                    peer.incarnation, peer, BinaryOperator.maxBy(PeerCluster.ORDER)));
    return List.copyOf(peersByIncarnation.values());
  }

  /** Throws an {@link IllegalArgumentException} for a name, number or size that is not allowed. */
  public void checkLimits() {
    revocations.forEach(Revocation::checkLimits);
    Set<String> names = new HashSet<>(2 * grants.clients.size());
    for (ClientGrants client : grants.clients) {
      if (!names.add(Limits.checkName("a client name", client.clientName))) {
        throw new IllegalArgumentException(
            "client %s is listed twice".formatted(client.clientName));
      }
    }
    long byteCount = grants.clients.stream().mapToLong(ClientGrants::countBytes).sum();
    if (byteCount > Limits.MAX_GRANT_BYTES) {
      throw new IllegalArgumentException(
          "the rights have %d bytes, and the limit is %d: use prefixes instead of names"
              .formatted(byteCount, Limits.MAX_GRANT_BYTES));
    }
    if (grants.changeTimeMillis < 0 || grants.changeTimeMillis > Limits.MAX_GRANT_TIME_MILLIS) {
      throw new IllegalArgumentException(
          "changeTimeMillis=%d is outside the years 1970 to 9999"
              .formatted(grants.changeTimeMillis));
    }
  }
}
