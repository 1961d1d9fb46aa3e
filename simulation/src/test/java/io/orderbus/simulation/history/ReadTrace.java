package io.orderbus.simulation.history;

import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.protocol.log.LogPosition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** All that one reader got. It is checked against the trace of a reader that got everything. */
public final class ReadTrace {
  /** A record, or an event if {@code event} is not null. */
  private record Item(
      long offset, long timestampMicros, long tag, long producerEpoch, ProducerEvent event) {
    boolean isBefore(LogPosition position) {
      // An event's id is twice its entry's index, or one more.
      return event == null ? offset < position.offset() : event.eventId() / 2 < position.index();
    }
  }

  private final ReaderOptions options;
  private final Violations violations;
  private final long minTimestampMicros;
  private final List<Item> items = new ArrayList<>();

  // What clients knew to be committed before the open began.
  private final long knownEndOffset;
  private final long knownEventId;

  private long startOffset = Write.NONE;
  private long nextOffset;
  private boolean hasExpiredAtOpen;
  private boolean hasExpired;

  ReadTrace(ReaderOptions options, long knownEndOffset, long knownEventId, Violations violations) {
    this.options = options;
    this.knownEndOffset = knownEndOffset;
    this.knownEventId = knownEventId;
    this.violations = violations;
    this.minTimestampMicros =
        options
            .getStartTime()
            .map(time -> ChronoUnit.MICROS.between(Instant.EPOCH, time))
            .orElse(Long.MIN_VALUE);
  }

  /** Records the reader's next offset, after its open and after each poll. */
  public void recordPosition(long offset) {
    startOffset = startOffset == Write.NONE ? offset : startOffset;
    violations.check(
        offset >= nextOffset, () -> "%s moved back to offset=%d".formatted(this, offset));
    nextOffset = offset;
  }

  /** Records that the open failed with {@code EXPIRED}. */
  public void recordExpiredOpen() {
    hasExpiredAtOpen = true;
  }

  /** Records that a poll failed with {@code EXPIRED}. */
  public void recordExpiry() {
    hasExpired = true;
  }

  public void recordRead(long offset, long timestampMicros, long tag, long producerEpoch) {
    items.add(new Item(offset, timestampMicros, tag, producerEpoch, null));
  }

  public void recordEvent(ProducerEvent event) {
    items.add(new Item(event.offset(), event.timestampMicros(), 0, event.producerEpoch(), event));
  }

  public List<ProducerEvent> getEvents() {
    return items.stream().map(Item::event).filter(Objects::nonNull).toList();
  }

  public List<Long> getRecordOffsets() {
    return items.stream().filter(item -> item.event == null).map(Item::offset).toList();
  }

  public long getStartOffset() {
    return startOffset;
  }

  @Override
  public String toString() {
    return "reader[%s, %s, tags=%s, events=%s, offsets %d to %d]"
        .formatted(
            options.getStartOffset(),
            options.getStartTime(),
            options.getTags(),
            options.hasProducerEvents(),
            startOffset,
            nextOffset);
  }

  /** Appends what {@code replay} got from {@code start} on. */
  void addItems(ReadTrace replay, LogPosition start) {
    replay.items.stream().filter(item -> !item.isBefore(start)).forEach(items::add);
  }

  /**
   * Checks a complete trace: each record lies between the one open and the first end of its epoch.
   * An interrupted session continues with an open, or ends with a second event.
   */
  void checkEpochs() {
    Map<Long, Long> lastSequencesByOpenEpoch = new HashMap<>();
    Map<String, Long> openEpochsByName = new HashMap<>();
    Map<String, ProducerEvent> interruptionsByName = new HashMap<>();
    for (Item item : items) {
      ProducerEvent event = item.event;
      boolean isValid;
      if (event == null) {
        isValid =
            lastSequencesByOpenEpoch.computeIfPresent(
                    item.producerEpoch, (_, sequence) -> sequence + 1)
                != null;
      } else if (event.isClose() && interruptionsByName.containsKey(event.producerName())) {
        ProducerEvent interruption = interruptionsByName.remove(event.producerName());
        isValid =
            event.isSessionEnd()
                && event.producerEpoch() == interruption.producerEpoch()
                && event.lastSequence() == interruption.lastSequence();
      } else if (event.isClose()) {
        if (event.sessionContinues()) {
          interruptionsByName.put(event.producerName(), event);
        }
        isValid =
            openEpochsByName.remove(event.producerName(), event.producerEpoch())
                && lastSequencesByOpenEpoch.remove(event.producerEpoch(), event.lastSequence());
      } else {
        interruptionsByName.remove(event.producerName());
        isValid = openEpochsByName.put(event.producerName(), event.producerEpoch()) == null;
        lastSequencesByOpenEpoch.put(event.producerEpoch(), event.lastSequence());
      }
      violations.check(
          isValid, () -> "%s contradicts the open epochs %s".formatted(item, openEpochsByName));
    }
  }

  /**
   * Requires that this reader got exactly what its options select, up to its position.
   *
   * @param retainedMicros the timestamp of the checkpoint at {@code retainedStart}
   */
  void checkAgainst(ReadTrace complete, LogPosition retainedStart, long retainedMicros) {
    violations.check(
        !hasExpiredAtOpen
            || (options.getStartTime().isPresent() && minTimestampMicros <= retainedMicros),
        () -> "%s has expired, but retainedMicros=%d".formatted(this, retainedMicros));
    if (startOffset == Write.NONE) {
      return;
    }
    checkStartOffset(complete);
    // The events at the start offset can precede a start at the end.
    Item first = items.isEmpty() ? null : items.getFirst();
    List<Item> expected =
        complete.items.stream()
            .filter(this::isSelected)
            .dropWhile(
                item ->
                    item.event != null
                        && item.offset == startOffset
                        && !item.equals(first)
                        && isFromEnd())
            .toList();
    for (int index = 0; index <= items.size(); index++) {
      Item actualItem = index < items.size() ? items.get(index) : null;
      Item expectedItem = index < expected.size() ? expected.get(index) : null;
      violations.check(
          actualItem == null
              ? expectedItem == null || expectedItem.offset >= nextOffset
              : actualItem.equals(expectedItem),
          () -> "%s got %s, expected %s".formatted(this, actualItem, expectedItem));
    }
    if (hasExpired
        && options.getStartOffset().isPresent()
        && nextOffset >= retainedStart.offset()) {
      violations.check(
          items.size() < expected.size() && expected.get(items.size()).isBefore(retainedStart),
          () -> "%s has expired, but lacks nothing before %s".formatted(this, retainedStart));
    }
  }

  /** A start at the end, or at a time that no record had reached, is at least the known end. */
  private void checkStartOffset(ReadTrace complete) {
    long earlierCount =
        complete.items.stream()
            .filter(item -> item.event == null && item.timestampMicros < minTimestampMicros)
            .count();
    boolean isValid =
        options.getStartTime().isPresent()
            ? Math.min(earlierCount, knownEndOffset) <= startOffset && startOffset <= earlierCount
            : isFromEnd()
                ? startOffset >= knownEndOffset
                : startOffset == options.getStartOffset().getAsLong();
    violations.check(
        isValid,
        () ->
            "%s has a wrong start: knownEndOffset=%d, %d earlier records"
                .formatted(this, knownEndOffset, earlierCount));
  }

  private boolean isSelected(Item item) {
    if (item.offset < startOffset || item.timestampMicros < minTimestampMicros) {
      return false;
    }
    return item.event == null
        ? options.getTags().isEmpty() || options.getTags().contains(item.tag)
        : options.hasProducerEvents() && !(isFromEnd() && item.event.eventId() <= knownEventId);
  }

  private boolean isFromEnd() {
    return options.getStartOffset().isEmpty() && options.getStartTime().isEmpty();
  }
}
