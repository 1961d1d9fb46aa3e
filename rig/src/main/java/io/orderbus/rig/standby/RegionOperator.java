package io.orderbus.rig.standby;

import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.workload.Standby;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Carries out a workload's switchovers and its promotion, and samples the standby's end offsets
 * between them. The lag follows from those and the clients' history, and not from any metric.
 */
public final class RegionOperator implements AutoCloseable {
  private record EndSample(int streamIndex, long endOffset, long timeNanos) {}

  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);

  private final Standby plan;
  private final List<String> streamNames;
  private final Consumer<Set<String>> isolateMachines;
  private final Consumer<String> errors;
  private final Queue<EndSample> samples = new ConcurrentLinkedQueue<>();
  private final Map<String, Duration> figures = new LinkedHashMap<>();

  private Region primary;
  private Region standby;
  private long timeZeroNanos;
  private long cutNanos;
  private CompletableFuture<Void> schedule = new CompletableFuture<>();

  /**
   * Takes ownership of both regions.
   *
   * @param isolateMachines cuts the named machines off from all others, and heals the last cut
   */
  public RegionOperator(
      Standby plan,
      List<String> streamNames,
      Region primary,
      Region standby,
      Consumer<Set<String>> isolateMachines,
      Consumer<String> errors) {
    this.plan = plan;
    this.streamNames = streamNames;
    this.primary = primary;
    this.standby = standby;
    this.isolateMachines = isolateMachines;
    this.errors = errors;
  }

  /** Runs the schedule on a new thread. */
  public void startSchedule(long newTimeZeroNanos, long durationNanos) {
    timeZeroNanos = newTimeZeroNanos;
    schedule =
        CompletableFuture.runAsync(
            () -> runSchedule(durationNanos), task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Reports each violation as an error, and returns the figures by name. */
  public Map<String, Duration> checkHistory(RunHistory history) {
    try {
      schedule.join();
      checkLag(history);
      if (plan.promotionNanos() != null) {
        checkPromotion(history);
      }
    } catch (RuntimeException e) {
      errors.accept("the operator of the two regions failed: " + e);
    }
    return figures;
  }

  @Override
  public void close() {
    primary.close();
    standby.close();
  }

  private void runSchedule(long durationNanos) {
    Polling.sleepUntil(timeZeroNanos);
    for (long switchoverNanos : plan.switchoverNanos()) {
      sampleEndsUntil(switchoverNanos);
      long startNanos = getTimeNanos();
      Region next = standby;
      next.operator().getAdmin().switchOver();
      recordTakeover("max_switchover", next, startNanos);
      standby = primary;
      primary = next;
    }
    sampleEndsUntil(Objects.requireNonNullElse(plan.promotionNanos(), durationNanos));
    if (plan.promotionNanos() != null) {
      isolateMachines.accept(standby.machineNames());
      cutNanos = getTimeNanos();
      if (!Polling.waitUntil(() -> tryPromotion(standby.operator().getAdmin()), CHANGE_TIMEOUT)) {
        throw new IllegalStateException("the standby refuses the promotion");
      }
      recordTakeover("promotion", standby, cutNanos);
    }
  }

  /** It is refused until the standby has noticed the cut. */
  private static boolean tryPromotion(Admin admin) {
    try {
      admin.promoteStandby();
      return true;
    } catch (OrderbusException e) {
      if (e.getCode() == Code.PRECONDITION_FAILED || e.getCode() == Code.UNAVAILABLE) {
        return false;
      }
      throw e;
    }
  }

  private void recordTakeover(String figureName, Region region, long startNanos) {
    Admin admin = region.operator().getAdmin();
    if (!Polling.waitUntil(
        () -> admin.listStreams().stream().allMatch(s -> !s.mirror() && s.takeoverComplete()),
        CHANGE_TIMEOUT)) {
      errors.accept("%s is above %d s".formatted(figureName, CHANGE_TIMEOUT.toSeconds()));
    }
    recordMaximum(figureName, getTimeNanos() - startNanos);
  }

  private void sampleEndsUntil(long endNanos) {
    for (long timeNanos = getTimeNanos();
        timeNanos < endNanos;
        timeNanos += SAMPLE_INTERVAL_NANOS) {
      for (int index = 0; index < streamNames.size(); index++) {
        int streamIndex = index;
        // A failed request counts with offset 0, so it is a long lag.
        var _ =
            standby
                .client()
                .getEndOffset(streamNames.get(index))
                .exceptionally(_ -> 0L)
                .thenAccept(end -> samples.add(new EndSample(streamIndex, end, getTimeNanos())));
      }
      Polling.sleepUntil(timeZeroNanos + Math.min(endNanos, timeNanos + SAMPLE_INTERVAL_NANOS));
    }
  }

  private void checkLag(RunHistory history) {
    List<OrderIndex> indexes =
        history.plan().streams().stream().map(stream -> new OrderIndex(history, stream)).toList();
    long[] lagNanos =
        samples.stream()
            .mapToLong(
                sample ->
                    indexes
                        .get(sample.streamIndex)
                        .computeAgeNanos(sample.endOffset, sample.timeNanos))
            .sorted()
            .toArray();
    if (lagNanos.length > 0) {
      recordMaximum("lag_p50", lagNanos[lagNanos.length / 2]);
      checkLagLimit("lag_p99", lagNanos[(int) (lagNanos.length * 0.99)]);
      recordMaximum("lag_max", lagNanos[lagNanos.length - 1]);
    }
  }

  private void checkPromotion(RunHistory history) {
    List<Long> lostNanos = new ArrayList<>();
    for (StreamPlan stream : history.plan().streams()) {
      StreamDescription description =
          standby.operator().getAdmin().describeStream(stream.getName());
      long cutOffset = description.resumedOffsets().getLast();
      var orders = new OrderIndex(history, stream);
      lostNanos.add(orders.computeAgeNanos(cutOffset, cutNanos));
      for (String violation :
          new PromotionChecker(standby, stream, orders, cutOffset).findViolations()) {
        errors.accept(
            "%s was promoted at offset=%d, and %s"
                .formatted(stream.getName(), cutOffset, violation));
      }
    }
    checkLagLimit("max_lost_time", lostNanos.stream().mapToLong(Long::longValue).max().orElse(0));

    isolateMachines.accept(Set.of());
    long healNanos = getTimeNanos();
    Admin oldPrimary = primary.operator().getAdmin();
    if (!Polling.waitUntil(
        () -> oldPrimary.listStreams().stream().allMatch(StreamDescription::mirror),
        CHANGE_TIMEOUT)) {
      errors.accept("the old primary is not fenced after the heal");
    }
    recordMaximum("fence", getTimeNanos() - healNanos);
    checkFailback(oldPrimary);
  }

  /** Each promoted stream has one new record, after its cut. */
  private void checkFailback(Admin oldPrimary) {
    long startNanos = getTimeNanos();
    List<UnreplicatedRecords> cuts = oldPrimary.listUnreplicatedRecords();
    oldPrimary.failBack(cuts);
    for (String name : streamNames) {
      long endOffset = standby.operator().getEndOffset(name);
      if (cuts.stream()
              .noneMatch(cut -> cut.streamName().equals(name) && cut.startOffset() == endOffset - 1)
          || !Polling.waitUntil(
              () -> primary.operator().getEndOffset(name) == endOffset, CHANGE_TIMEOUT)) {
        errors.accept("the failback of %s does not end at offset=%d".formatted(name, endOffset));
      }
    }
    recordMaximum("failback", getTimeNanos() - startNanos);
  }

  private void checkLagLimit(String figureName, long nanos) {
    recordMaximum(figureName, nanos);
    if (nanos > plan.maxLagNanos()) {
      errors.accept(
          "%s is %d ms, above max_lag".formatted(figureName, Duration.ofNanos(nanos).toMillis()));
    }
  }

  private void recordMaximum(String figureName, long nanos) {
    figures.merge(figureName, Duration.ofNanos(nanos), (a, b) -> a.compareTo(b) > 0 ? a : b);
  }

  private long getTimeNanos() {
    return System.nanoTime() - timeZeroNanos;
  }
}
