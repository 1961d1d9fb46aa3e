package io.orderbus.broker.session;

import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.statistics.ClientStatistics;
import io.orderbus.protocol.statistics.ClientStatistics.Traffic;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections of one client name from one host, and their traffic. */
final class ConnectedClient {
  private static final class Meter {
    long totalBytes;
    long sampledBytes;
    long bytesPerSecond;

    void updateRate(long elapsedNanos) {
      bytesPerSecond = (long) ((totalBytes - sampledBytes) * 1e9 / elapsedNanos);
      sampledBytes = totalBytes;
    }
  }

  /** A client that obeys its quota leaves a balance of about 0. */
  private static final long EXHAUSTED_NANOS = ClientQuota.BURST_NANOS / 10;

  private final ClientKey key;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final Meter appends = new Meter();
  private final Meter reads = new Meter();
  private @Nullable QuotaAccount account;
  private long throttleCount;

  ConnectedClient(ClientKey key, @Nullable QuotaAccount account) {
    this.key = key;
    this.account = account;
  }

  ClientKey getKey() {
    return key;
  }

  /** Returns the set itself. */
  Set<ClientConnection> getConnections() {
    return connections;
  }

  /** Returns null if the name has never had a quota. */
  @Nullable QuotaAccount findAccount() {
    return account;
  }

  /** Sets the account, and tells the connections with producers its state. */
  void announceAccount(QuotaAccount newAccount) {
    account = newAccount;
    connections.forEach(ClientConnection::repeatQuotaNotice);
  }

  void recordAppend(int byteCount) {
    appends.totalBytes += byteCount;
  }

  void recordDelivery(int byteCount) {
    reads.totalBytes += byteCount;
  }

  void recordThrottle() {
    throttleCount++;
  }

  void updateRates(long elapsedNanos) {
    appends.updateRate(elapsedNanos);
    reads.updateRate(elapsedNanos);
  }

  /** Ranks the clients at their quota first, and then by their traffic. */
  long computeRank() {
    long bytesPerSecond = appends.bytesPerSecond + reads.bytesPerSecond;
    return isAtAppendQuota() || isAtReplayQuota() ? Long.MAX_VALUE : bytesPerSecond;
  }

  ClientStatistics collectStatistics(long nowMicros) {
    return new ClientStatistics(
        key.name(),
        key.host(),
        connections.stream()
            .mapToInt(each -> each.getConnection().getWireVersion())
            .min()
            .orElse(0),
        connections.size(),
        connections.stream().mapToInt(ClientConnection::getSessionCount).sum(),
        connections.stream()
            .flatMap(connection -> connection.listSessions().stream())
            .limit(ClientStatistics.MAX_PRODUCER_NAMES)
            .map(session -> session.getRequest().producerName())
            .distinct()
            .toList(),
        connections.stream().mapToInt(connection -> connection.getSubscriptions().size()).sum(),
        new Traffic(appends.totalBytes, appends.bytesPerSecond, isAtAppendQuota()),
        new Traffic(reads.totalBytes, reads.bytesPerSecond, isAtReplayQuota()),
        throttleCount,
        connections.stream()
            .flatMap(connection -> connection.getSubscriptions().stream())
            .max(Comparator.comparingLong(Subscription::getLagRecordCount))
            .map(slowest -> slowest.computeLag(nowMicros))
            .orElse(Lag.NONE));
  }

  private boolean isAtAppendQuota() {
    return account != null && account.getAppends().hasLessThan(EXHAUSTED_NANOS);
  }

  private boolean isAtReplayQuota() {
    return account != null && account.getReplays().hasLessThan(EXHAUSTED_NANOS);
  }
}
