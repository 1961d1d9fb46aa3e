package io.orderbus.broker.path;

import java.util.List;
import java.util.function.Consumer;

/** Runs probes together, and reports once whether enough of them have passed. */
final class ProbeQuorum {
  private final Consumer<Boolean> callback;
  private int missingPassCount;
  private int permittedFailureCount;

  private ProbeQuorum(int probeCount, int requiredCount, Consumer<Boolean> callback) {
    this.callback = callback;
    this.missingPassCount = requiredCount;
    this.permittedFailureCount = probeCount - requiredCount;
  }

  /** {@code callback} runs as soon as the result is certain, which can be within this call. */
  static void start(
      List<Path.Probe> probes, int requiredCount, long bytesPerSecond, Consumer<Boolean> callback) {
    if (probes.size() < requiredCount) {
      callback.accept(false);
    } else {
      var quorum = new ProbeQuorum(probes.size(), requiredCount, callback);
      probes.forEach(probe -> probe.start(bytesPerSecond, quorum::handleResult));
    }
  }

  private void handleResult(boolean passed) {
    if (passed ? --missingPassCount == 0 : permittedFailureCount-- == 0) {
      callback.accept(passed);
    }
  }
}
