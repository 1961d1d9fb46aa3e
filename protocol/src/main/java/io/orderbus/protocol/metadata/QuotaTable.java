package io.orderbus.protocol.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The clients' quotas in the {@link ClusterMetadata}, with those that were removed. */
public final class QuotaTable {
  private final Map<String, ClientQuota> quotasByName = new TreeMap<>();
  private long lastChangeVersion;

  public int getNameCount() {
    return quotasByName.size();
  }

  public Optional<ClientQuota> findQuota(String clientName) {
    return Optional.ofNullable(quotasByName.get(clientName));
  }

  /** Returns the quotas that have changed after {@code baseVersion}, ordered by name. */
  public List<ClientQuota> listChanges(long baseVersion) {
    return baseVersion >= lastChangeVersion
        ? List.of()
        : quotasByName.values().stream().filter(quota -> quota.version() > baseVersion).toList();
  }

  void putQuota(ClientQuota quota) {
    quotasByName.put(quota.clientName(), quota);
    lastChangeVersion = Math.max(lastChangeVersion, quota.version());
  }
}
