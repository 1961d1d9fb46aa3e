package io.orderbus.node;

import io.orderbus.protocol.message.ControllerMessage.CountRun;
import io.orderbus.protocol.message.ControllerMessage.RunCounted;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Counts the runs of controllers, as their witness. Consecutive counts prove that this witness has
 * counted no run in between. The counts are only in memory, so no old disk can lower them, and
 * start at random, so that none follows a count of an earlier process.
 */
public final class RunCounter {
  private record LastRun(long runId, long count) {}

  private final RandomGenerator random;
  private final Map<String, LastRun> lastRunsByController = new HashMap<>();

  public RunCounter(RandomGenerator random) {
    this.random = random;
  }

  public RunCounted countRun(String controllerId, CountRun request) {
    LastRun last = lastRunsByController.get(controllerId);
    if (last == null || last.runId() != request.runId()) {
      last = new LastRun(request.runId(), last == null ? random.nextLong() : last.count() + 1);
      lastRunsByController.put(controllerId, last);
    }
    return new RunCounted(last.count());
  }
}
