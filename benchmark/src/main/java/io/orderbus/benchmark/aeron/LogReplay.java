package io.orderbus.benchmark.aeron;

import static io.orderbus.benchmark.aeron.AeronSettings.formatChannel;

import io.aeron.Image;
import io.aeron.Subscription;
import io.aeron.archive.client.AeronArchive;
import io.orderbus.rig.environment.Polling;
import java.time.Duration;

/** A replay of one member's log that follows its commit position, as Cluster Backup uses it. */
record LogReplay(Subscription subscription, Image image) {
  /** The log is the only recording, because the service takes no snapshot. */
  private static final long LOG_RECORDING_ID = 0;

  private static final int REPLAY_STREAM_ID = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Blocks, and throws if the member at {@code address} is unavailable. */
  static LogReplay start(ClientRuntime runtime, String address, long position) {
    NodeStatus status =
        NodeStatus.tryQuery(address)
            .orElseThrow(() -> new IllegalStateException("member " + address + " is unavailable"));
    String localChannel = formatChannel(runtime.localAddress, 0);
    Subscription subscription = runtime.aeron.addSubscription(localChannel, REPLAY_STREAM_ID);
    try (AeronArchive archive =
        AeronArchive.connect(
            new AeronArchive.Context()
                .aeron(runtime.aeron)
                .messageTimeoutNs(TIMEOUT.toNanos())
                .controlRequestChannel(formatChannel(address, AeronSettings.ARCHIVE_PORT))
                .controlResponseChannel(localChannel))) {
      archive.startBoundedReplay(
          LOG_RECORDING_ID,
          position,
          AeronArchive.NULL_LENGTH,
          status.commitCounterId(),
          subscription.tryResolveChannelEndpointPort(),
          REPLAY_STREAM_ID);
      if (!Polling.waitUntil(subscription::isConnected, TIMEOUT)) {
        throw new IllegalStateException("the replay from " + address + " did not connect");
      }
      return new LogReplay(subscription, subscription.imageAtIndex(0));
    } catch (RuntimeException e) {
      subscription.close();
      throw e;
    }
  }
}
