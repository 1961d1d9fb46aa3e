package io.orderbus.transport.simulated;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiPredicate;

/** A link that all connections on some routes share. Those with queued bytes get equal shares. */
final class BandwidthLimit {
  private final BiPredicate<String, String> routes;
  private final long bytesPerSecond;
  private final Set<SimulatedConnection> senders = new LinkedHashSet<>();

  BandwidthLimit(BiPredicate<String, String> routes, long bytesPerSecond) {
    this.routes = routes;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns how long {@code sender} takes for {@code byteCount} at its current share. */
  long reserveTransferNanos(SimulatedConnection sender, int byteCount) {
    if (!sender.matchesRoute(routes)) {
      return 0;
    }
    senders.removeIf(connection -> !connection.isTransferring());
    senders.add(sender);
    return byteCount * 1_000_000_000L / bytesPerSecond * senders.size();
  }
}
