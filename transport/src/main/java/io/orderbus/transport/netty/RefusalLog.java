package io.orderbus.transport.netty;

import io.orderbus.protocol.WireVersions;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Logs why connections are refused, and remembers the version mismatches for the status. */
final class RefusalLog {
  /** Longer than any redial interval, so a peer that keeps dialing stays listed. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_MISMATCH_COUNT = 16;

  private final EventLoop eventLoop;
  private final RateLimitedLog log;
  private final Map<String, Long> lastNanosByMismatch = new TreeMap<>();

  RefusalLog(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.log = new RateLimitedLog(NettyConnection.class, eventLoop);
  }

  void logWarning(String message) {
    log.logWarning(message);
  }

  /** Records why the handshake with {@code address} has failed, if that needs an operator. */
  void recordRefusal(@Nullable SocketAddress address, String reason) {
    if (reason.startsWith(Connection.AUTHENTICATION_FAILED)
        || (reason.startsWith(WireVersions.MISMATCH) && addMismatch(address, reason))) {
      log.logWarning("No connection with " + address + ": " + reason);
    }
  }

  List<String> listVersionMismatches() {
    removeExpiredMismatches();
    return List.copyOf(lastNanosByMismatch.keySet());
  }

  /** Returns whether the mismatch is new. It omits the port, which each dial changes. */
  private boolean addMismatch(@Nullable SocketAddress address, String reason) {
    removeExpiredMismatches();
    String host =
        address instanceof InetSocketAddress internet
            ? internet.getHostString()
            : "an unknown host";
    String mismatch = "a peer on " + host + ": " + reason.replaceAll("\\p{Cntrl}", "?");
    boolean isNew = !lastNanosByMismatch.containsKey(mismatch);
    if (!isNew || lastNanosByMismatch.size() < MAX_MISMATCH_COUNT) {
      lastNanosByMismatch.put(mismatch, eventLoop.getTimeNanos());
    }
    return isNew;
  }

  private void removeExpiredMismatches() {
    long nowNanos = eventLoop.getTimeNanos();
    lastNanosByMismatch.values().removeIf(lastNanos -> nowNanos - lastNanos > RETENTION_NANOS);
  }
}
