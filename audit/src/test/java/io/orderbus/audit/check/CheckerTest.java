package io.orderbus.audit.check;

import static io.orderbus.audit.check.ExampleHistory.GATEWAY;
import static io.orderbus.audit.check.ExampleHistory.NEW_MATCHER;
import static io.orderbus.audit.check.ExampleHistory.OLD_MATCHER;
import static io.orderbus.audit.check.ExampleHistory.SECOND;
import static io.orderbus.audit.check.ExampleHistory.STREAM;
import static io.orderbus.audit.check.ExampleHistory.TAIL_READER;
import static io.orderbus.audit.history.Event.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.audit.check.Violation.Promise;
import io.orderbus.audit.history.Event.Answered;
import io.orderbus.audit.history.Event.Condition;
import io.orderbus.audit.history.Event.EndOffset;
import io.orderbus.audit.history.Event.Failure;
import io.orderbus.audit.history.Event.Period;
import io.orderbus.audit.history.Event.Positioned;
import io.orderbus.audit.history.Event.Queried;
import io.orderbus.audit.history.Event.Read;
import io.orderbus.audit.history.Event.Result;
import io.orderbus.audit.history.Event.SchedulingDelay;
import io.orderbus.audit.history.Event.Sent;
import io.orderbus.audit.history.Event.Transmitted;
import org.junit.jupiter.api.Test;

class CheckerTest {
  private final ExampleHistory history = new ExampleHistory();

  @Test
  void acceptsCorrectHistory() {
    assertThat(Checker.checkEvents(history.events).violations()).isEmpty();
  }

  @Test
  void acceptsUnknownResultJustAfterCut() {
    history.addEvents(new Period(Condition.ISOLATED, "a", 25, SECOND));
    assertThat(Checker.checkEvents(history.events).violations()).isEmpty();
  }

  @Test
  void acceptsMissingAnswerOfKilledProcess() {
    history.addEvents(
        new Sent(70, 7, GATEWAY, 1, NONE), new Period(Condition.INTERRUPTED, "a", 75, SECOND));
    assertThat(Checker.checkEvents(history.events).violations()).isEmpty();
  }

  @Test
  void acceptsStallWhileUnavailable() {
    history.addEvents(
        new Period(Condition.LOADED, "a", 0, 20 * SECOND),
        new Period(Condition.UNAVAILABLE, "a", SECOND, 15 * SECOND));
    assertThat(Checker.checkEvents(history.events).violations()).isEmpty();
  }

  @Test
  void detectsLostAcknowledgedWrite() {
    history.setFinalLog("1.0 1.1 2.0 4.0");
    assertViolation(Promise.DURABILITY, "acknowledged");
  }

  @Test
  void detectsAcknowledgementWithWrongOffset() {
    history.replaceEvent(
        e -> e instanceof Answered a && a.writeId() == 2,
        new Answered(22, 2, Result.COMMITTED, 1, ""));
    assertViolation(Promise.DURABILITY, "acknowledged");
  }

  @Test
  void detectsDuplicatedWrite() {
    history.setFinalLog("1.0 1.1 2.0 4.0 5.0 2.0");
    assertViolation(Promise.EXACTLY_ONCE, "repeated");
  }

  @Test
  void detectsReorderedWrites() {
    history.setFinalLog("2.0 1.0 1.1 4.0 5.0");
    assertViolation(Promise.SEND_ORDER, "out of order");
  }

  @Test
  void detectsPartialBatch() {
    history.setFinalLog("1.0 2.0 4.0 5.0");
    assertViolation(Promise.ATOMIC_BATCH, "not contiguous");
  }

  @Test
  void detectsInterleavedBatch() {
    history.setFinalLog("1.0 4.0 1.1 2.0 5.0");
    assertViolation(Promise.ATOMIC_BATCH, "not contiguous");
  }

  @Test
  void detectsRecordThatNobodySent() {
    history.setFinalLog("1.0 1.1 2.0 4.0 5.0 99.0");
    assertViolation(Promise.INTEGRITY, "never sent");
  }

  @Test
  void detectsCorruptPayload() {
    history.addEvents(new Read(71, TAIL_READER, 3, 1000, 4, 0, false));
    assertViolation(Promise.INTEGRITY, "corrupt");
  }

  @Test
  void detectsReaderGap() {
    history.addEvents(new Read(71, TAIL_READER, 4, 1000, 5, 0, true));
    assertViolation(Promise.READER_PREFIX, "skipped");
  }

  @Test
  void detectsReadOfUncommittedRecord() {
    history.addEvents(new Read(71, TAIL_READER, 3, 1000, 3, 0, true));
    assertViolation(Promise.READER_PREFIX, "differs");
  }

  @Test
  void detectsDecreasingTimestamp() {
    history.addEvents(new Read(71, TAIL_READER, 3, 999, 4, 0, true));
    assertViolation(Promise.TIMESTAMP_ORDER, "decreases");
  }

  @Test
  void detectsCommitOfRejectedWrite() {
    history.setFinalLog("1.0 1.1 2.0 4.0 5.0 3.0");
    assertViolation(Promise.REJECTION_IS_FINAL, "rejected write");
  }

  @Test
  void detectsCommitOfUntransmittedWrite() {
    history.events.remove(new Transmitted(21, 2, 1, 3));
    assertViolation(Promise.REJECTION_IS_FINAL, "not transmitted");
  }

  @Test
  void detectsOutcomeThatChanges() {
    history.addEvents(new Queried(85, 3, 4));
    assertViolation(Promise.OUTCOME, "differs");
  }

  @Test
  void detectsRejectedOutcomeOfCommittedWrite() {
    history.addEvents(new Queried(85, 2, NONE));
    assertViolation(Promise.OUTCOME, "differs");
  }

  @Test
  void detectsSecondFinalResult() {
    history.addEvents(new Answered(85, 2, Result.COMMITTED, 2, ""));
    assertViolation(Promise.OUTCOME, "too many");
  }

  @Test
  void detectsUnresolvedWrite() {
    history.events.removeIf(e -> e instanceof Answered a && a.time() == 33);
    assertViolation(Promise.OUTCOME, "no final outcome");
  }

  @Test
  void detectsWriteInDoubtWithoutQuery() {
    history.events.removeIf(Queried.class::isInstance);
    assertViolation(Promise.COMPLETE_HISTORY, "never queried");
  }

  @Test
  void detectsEmptyHistory() {
    history.events.clear();
    assertViolation(Promise.COMPLETE_HISTORY, "no write");
  }

  @Test
  void detectsResultsOutOfSendOrder() {
    history.replaceEvent(
        e -> e instanceof Answered a && a.writeId() == 1,
        new Answered(23, 1, Result.COMMITTED, 0, ""));
    assertViolation(Promise.RESULT_ORDER, "precedes");
  }

  @Test
  void detectsCommitOfOldEpochAfterNewEpoch() {
    history.setFinalLog("1.0 1.1 2.0 5.0 4.0");
    assertViolation(Promise.FENCING, "fenced epoch");
  }

  @Test
  void detectsCommitOfWriteSentAfterFence() {
    history.replaceEvent(
        e -> e instanceof Sent s && s.writeId() == 4, new Sent(47, 4, OLD_MATCHER, 1, 1));
    assertViolation(Promise.FENCING, "fenced epoch");
  }

  @Test
  void detectsFenceWithoutSuccessor() {
    history.addEvents(
        new Sent(63, 7, NEW_MATCHER, 1, 3), new Answered(64, 7, Result.REJECTED, NONE, "FENCED"));
    assertViolation(Promise.FENCING, "no instance");
  }

  @Test
  void detectsStaleCursorOnOpen() {
    history.addEvents(new Positioned(70, NEW_MATCHER, 9, 2, 1));
    assertViolation(Promise.POSITION, "differs");
  }

  @Test
  void detectsStaleSequenceOnOpen() {
    history.addEvents(new Positioned(70, NEW_MATCHER, 9, 1, 2));
    assertViolation(Promise.POSITION, "differs");
  }

  @Test
  void detectsSkippedOutput() {
    history.replaceEvent(
        e -> e instanceof Sent s && s.writeId() == 5, new Sent(50, 5, NEW_MATCHER, 1, 3));
    assertViolation(Promise.CURSOR, "skipped");
  }

  @Test
  void detectsEndOffsetBelowAcknowledgedWrite() {
    history.addEvents(new EndOffset(43, 44, STREAM, 3));
    assertViolation(Promise.END_OFFSET, "below");
  }

  @Test
  void detectsDecreasingEndOffset() {
    history.addEvents(new EndOffset(10, 11, STREAM, 2), new EndOffset(12, 13, STREAM, 0));
    assertViolation(Promise.END_OFFSET, "below");
  }

  @Test
  void detectsEndOffsetBeyondFinalLog() {
    history.addEvents(new EndOffset(70, 71, STREAM, 6));
    assertViolation(Promise.END_OFFSET, "did not exist");
  }

  @Test
  void detectsMissingAnswer() {
    history.addEvents(new Sent(70, 7, GATEWAY, 1, NONE));
    assertViolation(Promise.ANSWER_TIME, "2 s");
  }

  @Test
  void detectsLateAnswerDespiteSchedulingDelay() {
    history.addEvents(
        new Sent(70, 7, GATEWAY, 1, NONE),
        new Answered(2 * SECOND + 71, 7, Result.REJECTED, NONE, "UNAVAILABLE"),
        new SchedulingDelay(80, "a", SECOND));
    assertViolation(Promise.ANSWER_TIME, "[1000]");
  }

  @Test
  void detectsCommitOnMinoritySide() {
    history.addEvents(new Period(Condition.ISOLATED, "a", 15, 25));
    assertViolation(Promise.MINORITY_REFUSAL, "not refused");
  }

  @Test
  void detectsUnknownResultLongAfterCut() {
    history.addEvents(
        new Period(Condition.ISOLATED, "a", 100, 4 * SECOND),
        new Sent(2 * SECOND, 7, GATEWAY, 1, NONE),
        new Answered(3 * SECOND, 7, Result.UNKNOWN, NONE, ""));
    assertViolation(Promise.MINORITY_REFUSAL, "not refused");
  }

  @Test
  void detectsWriteStall() {
    history.addEvents(new Period(Condition.LOADED, "a", 0, 5 * SECOND + 23));
    assertViolation(Promise.WRITE_PROGRESS, "stalled");
  }

  @Test
  void detectsReadStall() {
    history.addEvents(new Period(Condition.LOADED, "a", 0, 5 * SECOND + 71));
    assertViolation(Promise.READ_PROGRESS, "stalled");
  }

  @Test
  void detectsStallAfterUnavailablePeriod() {
    history.addEvents(
        new Period(Condition.LOADED, "a", 0, 20 * SECOND),
        new Period(Condition.UNAVAILABLE, "a", SECOND, 14 * SECOND),
        new Period(Condition.UNAVAILABLE, "b", 0, 20 * SECOND));
    assertViolation(Promise.WRITE_PROGRESS, "6000 ms");
  }

  @Test
  void detectsCrash() {
    history.addEvents(new Failure(70, "broker-a1 exited"));
    assertViolation(Promise.NO_FAILURE, "broker-a1");
  }

  private void assertViolation(Promise promise, String expectedText) {
    assertThat(Checker.checkEvents(history.events).violations())
        .anyMatch(
            violation ->
                violation.promise() == promise && violation.evidence().contains(expectedText));
  }
}
