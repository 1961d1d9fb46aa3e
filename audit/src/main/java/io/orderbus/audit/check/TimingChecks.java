package io.orderbus.audit.check;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.Condition;
import io.orderbus.audit.history.Event.Period;
import io.orderbus.audit.history.Event.Result;
import io.orderbus.audit.history.Event.SchedulingDelay;
import io.orderbus.audit.history.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Checks the time limits. A violation quotes the scheduling delays, which never excuse it. */
final class TimingChecks {
  private static final long MAX_ANSWER_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_STALL_NANOS = Duration.ofSeconds(5).toNanos();

  /** Until a silent cut is detected, a client transmits, so its writes can only be unknown. */
  private static final long CUT_DETECTION_NANOS = Duration.ofSeconds(1).toNanos();

  private final History history;
  private final Map<String, Long> statistics;
  private final List<Period> periods;
  private final List<SchedulingDelay> delays;

  TimingChecks(History history, Map<String, Long> statistics) {
    this.history = history;
    this.statistics = statistics;
    periods =
        history.getEvents(Period.class).stream()
            .sorted(Comparator.comparingLong(Period::startTime))
            .toList();
    delays =
        history.getEvents(SchedulingDelay.class).stream()
            .filter(
                delay ->
                    !isInterrupted(delay.zone(), delay.time(), delay.time() + delay.delayNanos()))
            .toList();
  }

  void checkTiming() {
    delays.forEach(delay -> recordMaximum("scheduling delay", delay.delayNanos()));
    for (Write write : history.writes.values()) {
      if (write.accepted) {
        checkAnswerTime(write);
        checkRefusal(write);
      }
    }
    for (Period period : periods) {
      if (period.condition() == Condition.LOADED) {
        for (String stream : history.logs.keySet()) {
          checkProgress(Promise.WRITE_PROGRESS, period, stream, getCommitTimes(period, stream));
          checkProgress(Promise.READ_PROGRESS, period, stream, getReadTimes(period, stream));
        }
      }
    }
  }

  private void checkAnswerTime(Write write) {
    long sendTime = write.sent.time();
    long deadline = sendTime + MAX_ANSWER_NANOS;
    long answerTime = write.answers.isEmpty() ? Long.MAX_VALUE : write.answers.getFirst().time();
    if (isInterrupted(write.instance.zone(), sendTime, Math.min(answerTime, deadline))) {
      return;
    }
    if (!write.answers.isEmpty()) {
      recordMaximum("answer time", answerTime - sendTime);
    }
    if (answerTime > deadline) {
      history.checkPromise(
          Promise.ANSWER_TIME,
          false,
          "no result within 2 s",
          write,
          describeDelays(sendTime, deadline));
    }
  }

  private void checkRefusal(Write write) {
    for (Period cut : periods) {
      long nanosAfterCut = write.sent.time() - cut.startTime();
      if (cut.condition() != Condition.ISOLATED
          || !cut.zone().equals(write.instance.zone())
          || nanosAfterCut < 0) {
        continue;
      }
      for (Answered answer : write.answers) {
        if (answer.time() < cut.endTime()) {
          statistics.merge("results on the minority side", 1L, Long::sum);
          if (answer.result() == Result.UNKNOWN) {
            recordMaximum("time from a cut to the send of an unknown write", nanosAfterCut);
          }
          history.checkPromise(
              Promise.MINORITY_REFUSAL,
              answer.result() == Result.REJECTED
                  || (answer.result() == Result.UNKNOWN && nanosAfterCut < CUT_DETECTION_NANOS),
              "write on the minority side was not refused",
              cut,
              write);
        }
      }
    }
  }

  private List<Long> getCommitTimes(Period load, String stream) {
    return history.writes.values().stream()
        .filter(write -> write.sent.cursor() == Event.NONE)
        .filter(write -> write.instance.zone().equals(load.zone()))
        .filter(write -> write.instance.stream().equals(stream))
        // A late final outcome does not show that new writes are acknowledged.
        .filter(write -> !write.wasInDoubt())
        .map(write -> write.answers.getFirst())
        .filter(answer -> answer.result() == Result.COMMITTED)
        .map(Answered::time)
        .toList();
  }

  private List<Long> getReadTimes(Period load, String stream) {
    List<Long> times = new ArrayList<>();
    history.readsByReader.forEach(
        (reader, reads) -> {
          if (reader.kind() == Event.ReaderKind.TAIL
              && reader.zone().equals(load.zone())
              && reader.stream().equals(stream)) {
            reads.forEach(read -> times.add(read.time()));
          }
        });
    return times;
  }

  /** Checks each interval without progress, less the periods in which none is promised. */
  private void checkProgress(Promise promise, Period load, String stream, List<Long> times) {
    record Interval(long startTime, long endTime) {}
    List<Interval> covered = new ArrayList<>();
    times.forEach(time -> covered.add(new Interval(time, time)));
    for (Period period : periods) {
      if (period.condition() == Condition.UNAVAILABLE && period.zone().equals(load.zone())) {
        covered.add(new Interval(period.startTime(), period.endTime()));
      }
    }
    covered.add(new Interval(load.endTime(), Long.MAX_VALUE));
    covered.sort(Comparator.comparingLong(Interval::startTime));
    long stallStartTime = load.startTime();
    for (Interval interval : covered) {
      if (interval.startTime() > stallStartTime) {
        long stallNanos = interval.startTime() - stallStartTime;
        recordMaximum(promise == Promise.WRITE_PROGRESS ? "write stall" : "read stall", stallNanos);
        if (stallNanos > MAX_STALL_NANOS) {
          history.checkPromise(
              promise,
              false,
              "zone=%s, stream=%s stalled for %d ms from time=%d"
                  .formatted(load.zone(), stream, stallNanos / 1_000_000, stallStartTime),
              describeDelays(stallStartTime, interval.startTime()));
        }
      }
      stallStartTime = Math.max(stallStartTime, interval.endTime());
    }
  }

  private boolean isInterrupted(String zone, long startTime, long endTime) {
    return periods.stream()
        .anyMatch(
            period ->
                period.condition() == Condition.INTERRUPTED
                    && period.zone().equals(zone)
                    && period.startTime() <= endTime
                    && period.endTime() >= startTime);
  }

  private String describeDelays(long startTime, long endTime) {
    return "scheduling delays in ms: "
        + delays.stream()
            .filter(
                delay -> delay.time() < endTime && delay.time() + delay.delayNanos() > startTime)
            .map(delay -> delay.delayNanos() / 1_000_000)
            .toList();
  }

  private void recordMaximum(String name, long nanos) {
    statistics.merge("max " + name + " (ms)", nanos / 1_000_000, Math::max);
  }
}
