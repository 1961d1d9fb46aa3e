package io.orderbus.broker.session;

import io.orderbus.broker.role.FairShareMeter;
import io.orderbus.protocol.message.ClientMessage.FairShare;
import io.orderbus.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Sends a client the producers' fair share while acknowledgements are late. */
final class FairShareReporter {

  private final Connection connection;
  private @Nullable FairShareMeter meter;
  private boolean hasReported;
  private long reportNanos;

  FairShareReporter(Connection connection) {
    this.connection = connection;
  }

  /** Call it once the connection has a producer session. Idempotent. */
  void start(FairShareMeter brokerMeter) {
    meter = brokerMeter;
  }

  /** Call it before each message with acknowledgements. */
  void reportShare(long nowNanos) {
    FairShare share = meter == null ? null : meter.findShare(nowNanos);
    if (share != null
        && (!hasReported || nowNanos - reportNanos >= FairShareMeter.UPDATE_INTERVAL_NANOS)) {
      hasReported = true;
      reportNanos = nowNanos;
      connection.send(share);
    }
  }
}
