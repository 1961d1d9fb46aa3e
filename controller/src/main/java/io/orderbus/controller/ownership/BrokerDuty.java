package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.UploadState;
import java.time.Duration;

/** Something that an owner must do well, and whose state the heartbeats report. */
enum BrokerDuty {
  /** See {@link BrokerReachability} and {@link PathStatus#slowToReceive}. */
  RECEIVE("is unreachable for other brokers"),

  /** See journal/upload-handover.md. */
  UPLOAD("cannot upload"),
  /** See journal/peer-health.md. */
  SEND("is slower than other brokers");

  /**
   * Exceeds the time by which two brokers can differ in noticing the end of an outage: a request's
   * timeout, the longest retry delay, and the retry.
   */
  private static final Duration UPLOAD_GRACE_PERIOD = Duration.ofSeconds(8);

  private static final int SEND_GRACE_FAILURE_TIMEOUTS = 10;

  /** After a heal, this covers a connection attempt that times out, and the next attempt. */
  private static final int RECEIVE_GRACE_FAILURE_TIMEOUTS = 4;

  /**
   * A broker that sends less than this multiple of a congested one's rate may be near its own
   * limit.
   */
  private static final int MIN_RATE_RATIO = 2;

  private final String faultDescription;

  BrokerDuty(String faultDescription) {
    this.faultDescription = faultDescription;
  }

  String getFaultDescription() {
    return faultDescription;
  }

  Duration getGracePeriod(Duration failureTimeout) {
    return switch (this) {
      case RECEIVE -> failureTimeout.multipliedBy(RECEIVE_GRACE_FAILURE_TIMEOUTS);
      case UPLOAD -> UPLOAD_GRACE_PERIOD;
      case SEND -> failureTimeout.multipliedBy(SEND_GRACE_FAILURE_TIMEOUTS);
    };
  }

  /**
   * Returns how long a failure may pause without a restart of the grace period. Heartbeats have no
   * order, and those from before a congestion can arrive long after it began.
   */
  Duration getMaxInterruption(Duration failureTimeout) {
    return this == SEND ? failureTimeout.multipliedBy(2) : Duration.ZERO;
  }

  boolean isFailing(NodeHealth broker) {
    return switch (this) {
      case RECEIVE -> broker.unreachable() || broker.getPathStatus().slowToReceive();
      case UPLOAD -> broker.getUploadState() == UploadState.FAILING;
      case SEND -> broker.getPathStatus().congested() || broker.getPathStatus().outperformed();
    };
  }

  /** An idle broker neither fails nor works at uploads. */
  boolean isWorking(NodeHealth broker) {
    return switch (this) {
      case RECEIVE -> !isFailing(broker);
      case UPLOAD -> broker.getUploadState() == UploadState.WORKING;
      case SEND -> broker.getPathStatus().isWorking();
    };
  }

  /** Returns whether {@code peer} has shown that it can do what {@code broker} fails at. */
  boolean outperforms(NodeHealth peer, NodeHealth broker) {
    return isWorking(peer)
        && (this != SEND || broker.getPathStatus().outperformed() || sendsMore(peer, broker));
  }

  /** A surge can fill a queue that all connections pass, but that broker then sends the most. */
  private static boolean sendsMore(NodeHealth peer, NodeHealth broker) {
    long peerBytesPerSecond = peer.getPathStatus().sentBytesPerSecond();
    long bytesPerSecond = broker.getPathStatus().sentBytesPerSecond();
    return (broker.getPathStatus().hasLateRoutes() && peerBytesPerSecond >= bytesPerSecond)
        || Math.max(peerBytesPerSecond, PathStatus.REFERENCE_BYTES_PER_SECOND)
            >= MIN_RATE_RATIO * bytesPerSecond;
  }
}
