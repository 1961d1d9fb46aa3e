package io.orderbus.controller.state;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.SetRetention;
import io.orderbus.protocol.message.StreamChange.AdvanceRetentionClock;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.RetainedStart;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamAttribute.Retention.Mark;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides what a stream retains. Only this class moves the retained start, against the setting that
 * is committed at that moment, and brokers delete only below a committed start.
 */
final class RetentionTransitions {
  /** Only an increased {@code maxAgeMillis} reaches this. Dropping a mark only delays an expiry. */
  static final int MAX_MARK_COUNT = 2 * Retention.STEP_COUNT;

  private RetentionTransitions() {}

  static Decision setRetention(StreamMetadata stream, SetRetention command, long version) {
    Retention old = stream.getRetention();
    if (old.maxAgeMillis() == command.maxAgeMillis()) {
      return Decision.DONE;
    }
    // The clock never goes back, so a delayed AdvanceRetentionClock can never match it again.
    List<Mark> marks = command.maxAgeMillis() == Retention.FOREVER ? List.of() : old.marks();
    return new Decision.PutStream(
        stream.withAttribute(
            new Retention(command.maxAgeMillis(), old.clockMillis(), marks), version));
  }

  static Optional<StreamMetadata> advanceClock(
      StreamMetadata stream, AdvanceRetentionClock change, long version) {
    Retention old = stream.getRetention();
    if (old.maxAgeMillis() == Retention.FOREVER
        || change.previousClockMillis() != old.clockMillis()
        || change.elapsedMillis() <= 0) {
      return Optional.empty();
    }
    long clockMillis = old.clockMillis() + change.elapsedMillis();
    LogPosition start = stream.getRetainedStart();
    List<Mark> marks = new ArrayList<>(old.marks());
    // A replay from a snapshot also needs the events at its offset, so the comparison is strict.
    long snapshotOffset =
        stream.getSnapshots().listLiveUploads().stream()
            .mapToLong(SnapshotUpload::offset)
            .min()
            .orElse(Long.MAX_VALUE);
    while (!marks.isEmpty()
        && marks.getFirst().checkpoint().offset() < snapshotOffset
        && clockMillis - marks.getFirst().clockMillis() >= old.maxAgeMillis()
        && marks.getFirst().checkpoint().index() <= stream.offloadedIndex()) {
      start = marks.removeFirst().checkpoint();
    }

    LogPosition lastMarked = marks.isEmpty() ? start : marks.getLast().checkpoint();
    if (change.checkpoint().index() > lastMarked.index()
        && (marks.isEmpty()
            || clockMillis - marks.getLast().clockMillis() >= old.getStepMillis())) {
      marks.add(new Mark(change.checkpoint(), clockMillis));
    }
    if (marks.size() > MAX_MARK_COUNT) {
      // The oldest stays, or else repeated drops could postpone every expiry.
      marks.remove(1);
    }
    return Optional.of(
        stream
            .withAttribute(
                new Retention(old.maxAgeMillis(), clockMillis, List.copyOf(marks)), version)
            .withAttribute(new RetainedStart(start), version));
  }

  /**
   * After a loss, the entries above the watermark can be other ones than those that were marked.
   */
  static StreamMetadata dropMarksAboveWatermark(StreamMetadata stream, long version) {
    Retention old = stream.getRetention();
    List<Mark> marks =
        old.marks().stream()
            .filter(mark -> mark.checkpoint().index() <= stream.offloadedIndex())
            .toList();
    return stream.withAttribute(
        new Retention(old.maxAgeMillis(), old.clockMillis(), marks), version);
  }
}
