package io.orderbus.audit.check;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.OpenRequested;
import io.orderbus.audit.history.Event.Positioned;
import io.orderbus.audit.history.Event.Read;
import io.orderbus.audit.history.Event.Transmitted;
import io.orderbus.audit.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks one producer name of one stream: order, sequences, cursors and fencing. */
final class ProducerChecks {
  private record Position(long lastSequence, long cursor) {}

  private static final Position INITIAL_POSITION = new Position(0, Event.NONE);

  private final History history;
  private final List<OpenRequested> instances = new ArrayList<>();
  private final List<Positioned> positions = new ArrayList<>();
  private final List<Write> sentWrites = new ArrayList<>();
  private final List<Write> committedWrites = new ArrayList<>();

  private ProducerChecks(History history) {
    this.history = history;
  }

  static void checkProducers(History history) {
    Map<String, ProducerChecks> checksByName = new TreeMap<>();
    Map<Long, ProducerChecks> checksByInstanceId = new HashMap<>();
    for (OpenRequested open : history.getEvents(OpenRequested.class)) {
      ProducerChecks checks =
          checksByName.computeIfAbsent(
              open.stream() + "/" + open.producer(), _ -> new ProducerChecks(history));
      checks.instances.add(open);
      checksByInstanceId.put(open.instanceId(), checks);
    }
    for (Positioned position : history.getEvents(Positioned.class)) {
      getChecks(checksByInstanceId, position.instanceId()).positions.add(position);
    }
    for (Write write : history.writes.values()) {
      getChecks(checksByInstanceId, write.sent.instanceId()).sentWrites.add(write);
    }
    for (List<Read> log : history.logs.values()) {
      for (Read read : log) {
        Write write = history.writes.get(read.writeId());
        if (write != null && write.transmitted != null && read.recordIndex() == 0) {
          getChecks(checksByInstanceId, write.sent.instanceId()).committedWrites.add(write);
        }
      }
    }
    for (ProducerChecks checks : checksByName.values()) {
      checks.checkCommittedWrites();
      checks.checkResults();
    }
  }

  private static ProducerChecks getChecks(Map<Long, ProducerChecks> checks, long instanceId) {
    return Objects.requireNonNull(checks.get(instanceId));
  }

  private void checkCommittedWrites() {
    TreeMap<Long, Position> finalPositionsByEpoch = new TreeMap<>(Map.of(0L, INITIAL_POSITION));
    Map<Long, Long> lastWriteIds = new HashMap<>();
    Position position = INITIAL_POSITION;
    for (Write write : committedWrites) {
      Transmitted transmitted = Objects.requireNonNull(write.transmitted);
      Long lastWriteId = lastWriteIds.put(write.sent.instanceId(), write.sent.writeId());
      history.checkPromise(
          Promise.SEND_ORDER,
          (lastWriteId == null || lastWriteId < write.sent.writeId())
              && transmitted.sequence() == position.lastSequence() + 1,
          "write is out of order after",
          position,
          write);
      long cursor = write.sent.cursor();
      history.checkPromise(
          Promise.CURSOR,
          cursor == Event.NONE || cursor == Math.max(position.cursor(), 0) + 1,
          "output is skipped or repeated after",
          position,
          write);
      history.checkPromise(
          Promise.FENCING,
          transmitted.epoch() >= finalPositionsByEpoch.lastKey()
              && positions.stream()
                  .noneMatch(
                      other ->
                          other.epoch() > transmitted.epoch() && other.time() < write.sent.time()),
          "write of a fenced epoch is committed",
          write);
      position =
          new Position(
              position.lastSequence() + write.sent.recordCount(),
              cursor == Event.NONE ? position.cursor() : cursor);
      finalPositionsByEpoch.put(transmitted.epoch(), position);
    }
    for (Positioned reported : positions) {
      Position expected = finalPositionsByEpoch.lowerEntry(reported.epoch()).getValue();
      history.checkPromise(
          Promise.POSITION,
          expected.equals(new Position(reported.lastSequence(), reported.cursor())),
          "position differs from what earlier epochs committed",
          reported,
          expected);
    }
  }

  private void checkResults() {
    Map<Long, Long> firstEpochs =
        positions.stream()
            .collect(Collectors.toMap(Positioned::instanceId, Positioned::epoch, Math::min));
    Map<Long, Long> lastAnswerTimes = new HashMap<>();
    for (Write write : sentWrites) {
      if (write.answers.isEmpty()) {
        continue;
      }
      long answerTime = write.answers.getFirst().time();
      Long lastAnswerTime = lastAnswerTimes.put(write.sent.instanceId(), answerTime);
      history.checkPromise(
          Promise.RESULT_ORDER,
          lastAnswerTime == null || lastAnswerTime <= answerTime,
          "first result precedes that of an earlier write",
          write);
      Answered answer = write.answers.getLast();
      if (answer.reason().equals("FENCED")) {
        long epoch = firstEpochs.getOrDefault(write.sent.instanceId(), 0L);
        // An attempt to open that got no answer may still have taken effect.
        boolean hasSuccessor =
            instances.stream()
                .anyMatch(
                    other ->
                        other.time() < answer.time()
                            && firstEpochs.getOrDefault(other.instanceId(), Long.MAX_VALUE)
                                > epoch);
        history.checkPromise(Promise.FENCING, hasSuccessor, "fenced by no instance", write);
      }
    }
  }
}
