package io.orderbus.broker.follower;

import io.orderbus.broker.targets.ProbeWindow;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.Command.TestBrokerPath;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a slow path to one broker from an overload. Both delay the forwarded appends, so it probes
 * that broker and a reference broker together. The path is slow if it fails at a rate of which the
 * reference takes twice as much, and it stays so until it passes at that rate.
 */
final class PeerComparison {
  private static final Logger LOG = LoggerFactory.getLogger(PeerComparison.class);

  /** Of the probe's rate to the appends' rate, and of the reference's rate to the probe's. */
  private static final int RATE_RATIO = 2;

  /** The rate of a stream that every broker is expected to carry. */
  private static final long MIN_BYTES_PER_SECOND =
      PathStatus.REFERENCE_BYTES_PER_SECOND / Segment.MAX_ENSEMBLE_SIZE;

  private final Peer peer;
  private final Function<Peer, @Nullable Peer> findReference;
  private final TickClock clock;
  private final SyncTimeouts timeouts;
  private final long tickNanos;
  private final Backoff testBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));

  private long sampleForwardedBytes;
  private double forwardedBytesPerSecond;

  /** When the link last had no delayed append. */
  private long timelyNanos;

  /** The backoff ends with the delays that caused it, so that it does not delay a later test. */
  private long lastDelayTimeNanos;

  /** When {@link #isTestable} last held. Jitter makes a broker congested only part of the time. */
  private long testableNanos;

  private long testBytesPerSecond;
  private @Nullable PeerProbe probe;
  private @Nullable PeerProbe referenceProbe;

  /** Whether another broker has asked for the current test, which so is not passed on. */
  private boolean requested;

  /** Another broker's request, which waits until a test can start. The rate is 0 without one. */
  private long requestedBytesPerSecond;

  private long requestNanos;
  private boolean slow;

  PeerComparison(
      Peer peer, Function<Peer, @Nullable Peer> findReference, NodeConfig config, TickClock clock) {
    this.peer = peer;
    this.findReference = findReference;
    this.clock = clock;
    this.timeouts = SyncTimeouts.of(config);
    this.tickNanos = config.getHeartbeatIntervalNanos();
    this.timelyNanos = clock.getTimeNanos();
  }

  boolean isSlow() {
    return slow;
  }

  /** Returns whether the link is connected, and shows no delay. */
  boolean isTimely() {
    return !slow && peer.getLink().isConnected() && !isDelayed();
  }

  /** This broker starts no test while {@code loopSaturated}, which the padding would worsen. */
  void handleTick(boolean loopSaturated) {
    long byteCount = peer.getMonitor().getForwardedBytes() - sampleForwardedBytes;
    sampleForwardedBytes += byteCount;
    forwardedBytesPerSecond +=
        (byteCount * 1e9 - forwardedBytesPerSecond * tickNanos) / timeouts.slowNanos();
    if (!isDelayed() || forwardedBytesPerSecond < 1 || !peer.getLink().isConnected()) {
      timelyNanos = clock.getTimeNanos();
    }
    if (isDelayed() || slow) {
      lastDelayTimeNanos = clock.getTimeNanos();
    } else if (clock.hasElapsed(timeouts.failedNanos(), lastDelayTimeNanos)) {
      testBackoff.reset();
    }
    if (isTestable()) {
      testableNanos = clock.getTimeNanos();
    }
    if (probe != null) {
      continueTest(probe);
    } else if (!loopSaturated) {
      startTestIfDue();
    }
  }

  private void startTestIfDue() {
    if (slow) {
      // A delay already shows that the path is still slow, and padding would displace appends.
      if (!isDelayed()) {
        startTest(testBytesPerSecond, requested);
      }
    } else if (requestedBytesPerSecond > 0
        && !clock.hasElapsed(timeouts.failedNanos(), requestNanos)) {
      startTest(requestedBytesPerSecond, /* isRequested= */ true);
    } else if (clock.hasElapsed(timeouts.slowNanos(), timelyNanos)
        // A queue on the broker's uplink that is too short to report explains half of this.
        && peer.getMonitor().getDelayNanos() >= 2 * timeouts.congestedNanos()) {
      startTest((long) (RATE_RATIO * forwardedBytesPerSecond), /* isRequested= */ false);
    }
  }

  /** Tests the path for another broker. The controllers need a report from each other zone. */
  void handleTestRequest(long bytesPerSecond) {
    requestedBytesPerSecond = bytesPerSecond;
    requestNanos = clock.getTimeNanos();
    if (!slow) {
      // The requester's backoff limits these tests.
      testBackoff.reset();
    }
  }

  void stopTest() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
    if (referenceProbe != null) {
      referenceProbe.close();
      referenceProbe = null;
    }
  }

  private boolean isDelayed() {
    return peer.getMonitor().getDelayNanos() >= timeouts.congestedNanos();
  }

  /** A saturated loop or a congested uplink delays the answers too, and has its own comparison. */
  private boolean isTestable() {
    PathStatus status = peer.getMonitor().getPathStatus();
    return peer.getLink().isConnected() && !status.loopSaturated() && !status.congested();
  }

  private void startTest(long bytesPerSecond, boolean isRequested) {
    if (testBackoff.isHeldDown(clock.getTimeNanos()) || !isTestable()) {
      return;
    }
    testBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond);
    requested = isRequested;
    if (slow) {
      probe = createProbe(peer, testBytesPerSecond, peer.getMonitor().getProbeWindow());
      return;
    }
    Peer reference = findReference.apply(peer);
    if (reference != null) {
      referenceProbe =
          createProbe(
              reference, RATE_RATIO * testBytesPerSecond, reference.getMonitor().getProbeWindow());
      // A queue of other traffic must not make the path slow, so this window includes its delay.
      probe = createProbe(peer, testBytesPerSecond, new ProbeWindow(clock));
    }
  }

  private PeerProbe createProbe(Peer destination, long bytesPerSecond, ProbeWindow window) {
    return new PeerProbe(destination.openLink(), clock, window, tickNanos, bytesPerSecond);
  }

  /** The reference paces the test, so that an overload of all links gets little padding. */
  private void continueTest(PeerProbe currentProbe) {
    if (referenceProbe != null && !referenceProbe.isFinished()) {
      referenceProbe.sendRound();
      if (referenceProbe.hasFailed()) {
        finishTest(/* passed= */ false, /* referencePassed= */ false);
      } else if (referenceProbe.isAheadOf(currentProbe)) {
        currentProbe.sendRound();
      }
      return;
    }
    currentProbe.sendRound();
    if (currentProbe.isFinished()) {
      finishTest(!currentProbe.hasFailed(), /* referencePassed= */ referenceProbe != null);
    }
  }

  private void finishTest(boolean passed, boolean referencePassed) {
    stopTest();
    if (!passed && referencePassed && clock.hasElapsed(timeouts.slowNanos(), testableNanos)) {
      // The broker's own state explains the failure. The next test waits for that state to end.
      return;
    }
    testBackoff.startHoldDown(clock.getTimeNanos());
    requestedBytesPerSecond = 0;
    slow = !passed && (slow || referencePassed);
    LOG.info(
        "The test of the path to broker {} {}: bytesPerSecond={}, slowerThanReference={}",
        peer.getNode().nodeId(),
        passed ? "passed" : "failed",
        testBytesPerSecond,
        slow);
    Peer witness = slow && !requested ? findReference.apply(peer) : null;
    if (witness != null) {
      var request = new TestBrokerPath(peer.getNode().nodeId(), testBytesPerSecond);
      witness.getLink().call(request, timeouts.slowNanos(), _ -> {});
    }
  }
}
