package io.orderbus.client;

import io.orderbus.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Where a {@link StreamReader} starts, and what it gets. Immutable.
 *
 * <pre>{@code
 * client.openReader("shard-7", ReaderOptions.fromEnd().withTags(gatewayId));
 * }</pre>
 */
public final class ReaderOptions {
  /** A reader starts at the end if no component selects another start. */
  private record Start(
      OptionalLong offset,
      Optional<ReaderPosition> position,
      Optional<Instant> time,
      boolean isFirstRetained) {}

  private static final Duration MIN_WATERMARK_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_WATERMARK_INTERVAL = Duration.ofDays(1);

  private enum Flag {
    PRODUCER_EVENTS,
    STALE_STREAM,
    RECORD_METADATA
  }

  private final Start start;
  private final List<Long> tags;
  private final Set<Flag> flags;
  private final Optional<String> name;
  private final Optional<Duration> watermarkInterval;

  private ReaderOptions(Start start) {
    this(start, List.of(), EnumSet.noneOf(Flag.class), Optional.empty(), Optional.empty());
  }

  private ReaderOptions(
      Start start,
      List<Long> tags,
      Set<Flag> flags,
      Optional<String> name,
      Optional<Duration> watermarkInterval) {
    this.start = start;
    this.tags = tags;
    this.flags = flags;
    this.name = name;
    this.watermarkInterval = watermarkInterval;
  }

  /**
   * Starts at {@code offset}, inclusive, and with the events that directly precede that record.
   * Beyond the end of the stream, the reader waits. To resume a reader, use {@link #fromPosition}.
   *
   * @throws IllegalArgumentException if it is negative
   */
  public static ReaderOptions fromOffset(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("fromOffset=%d is negative".formatted(offset));
    }
    return new ReaderOptions(
        new Start(OptionalLong.of(offset), Optional.empty(), Optional.empty(), false));
  }

  /**
   * Starts at the offset of {@code position}, which {@link StreamReader#getPosition} has returned.
   * The open fails with {@code DATA_LOST} if the stream has since been restored, has had a loss
   * accepted, or has been replaced by another of the same name.
   */
  public static ReaderOptions fromPosition(ReaderPosition position) {
    return new ReaderOptions(
        new Start(
            OptionalLong.of(position.offset()), Optional.of(position), Optional.empty(), false));
  }

  /** Starts at the first record that has not expired. */
  public static ReaderOptions fromStart() {
    return new ReaderOptions(
        new Start(OptionalLong.empty(), Optional.empty(), Optional.empty(), true));
  }

  /**
   * Starts at the first record or event whose timestamp is at least {@code time}. If there is none
   * yet, the reader waits for it.
   */
  public static ReaderOptions fromTime(Instant time) {
    return new ReaderOptions(
        new Start(OptionalLong.empty(), Optional.empty(), Optional.of(time), false));
  }

  /**
   * Starts at the end: the reader gets nothing that was committed before the open began, and all
   * that commits after it has returned.
   */
  public static ReaderOptions fromEnd() {
    return new ReaderOptions(
        new Start(OptionalLong.empty(), Optional.empty(), Optional.empty(), false));
  }

  /**
   * Selects only the records that have one of {@code tags}. The broker omits the others, and the
   * reader's offset advances past them. {@link Producer#NO_TAG} selects the records without a tag.
   *
   * @throws IllegalArgumentException unless there are 1 to 1024 tags
   */
  public ReaderOptions withTags(long... tags) {
    if (tags.length == 0 || tags.length > Limits.MAX_FILTER_TAGS) {
      throw new IllegalArgumentException(
          "a filter needs 1 to %d tags, not %d".formatted(Limits.MAX_FILTER_TAGS, tags.length));
    }
    return new ReaderOptions(
        start, Arrays.stream(tags).boxed().toList(), flags, name, watermarkInterval);
  }

  /** Also delivers the events of all producers, to {@link RecordHandler#handleProducerEvent}. */
  public ReaderOptions withProducerEvents() {
    return withFlag(Flag.PRODUCER_EVENTS);
  }

  /**
   * Lets the reader open through a broker that reaches no quorum, to save the records in its cache.
   * <b>They can be those of a stream that has been deleted, or whose loss has been accepted.</b>
   */
  public ReaderOptions allowStaleStream() {
    return withFlag(Flag.STALE_STREAM);
  }

  /**
   * Gives the reader a name, under which the stream stores the position that it {@linkplain
   * StreamReader#commitPosition commits}. If the name has a position, the reader starts there,
   * instead of at the start of these options. The open fences the name's previous instance, and
   * fails with {@code DATA_LOST} if the position is from before a restore or an accepted loss.
   *
   * @throws IllegalArgumentException if {@code readerName} is not a valid name
   */
  public ReaderOptions withName(String readerName) {
    Limits.checkName("reader name", readerName);
    return new ReaderOptions(start, tags, flags, Optional.of(readerName), watermarkInterval);
  }

  /**
   * Lets a handler get each record's {@linkplain StreamReader#getCurrentProducerName producer
   * name}, sequence and end of batch. The first record of each producer epoch then waits for one
   * request to the stream's owner.
   */
  public ReaderOptions withRecordMetadata() {
    return withFlag(Flag.RECORD_METADATA);
  }

  /**
   * Advances the {@linkplain StreamReader#getWatermarkMicros watermark} each {@code interval} while
   * the stream is idle. Each step is a request that commits an empty entry.
   *
   * @throws IllegalArgumentException unless {@code interval} is from 10 ms to one day
   */
  public ReaderOptions withWatermarkInterval(Duration interval) {
    if (interval.compareTo(MIN_WATERMARK_INTERVAL) < 0
        || interval.compareTo(MAX_WATERMARK_INTERVAL) > 0) {
      throw new IllegalArgumentException(
          "watermark interval=%s must be from 10 ms to one day".formatted(interval));
    }
    return new ReaderOptions(start, tags, flags, name, Optional.of(interval));
  }

  public OptionalLong getStartOffset() {
    return start.offset();
  }

  public Optional<ReaderPosition> getStartPosition() {
    return start.position();
  }

  public boolean startsAtFirstRetained() {
    return start.isFirstRetained();
  }

  public boolean startsAtEnd() {
    return start.offset().isEmpty() && start.time().isEmpty() && !start.isFirstRetained();
  }

  public Optional<Instant> getStartTime() {
    return start.time();
  }

  /** Returns an empty list if the reader gets all records. */
  public List<Long> getTags() {
    return tags;
  }

  public boolean allowsStaleStream() {
    return flags.contains(Flag.STALE_STREAM);
  }

  public boolean hasProducerEvents() {
    return flags.contains(Flag.PRODUCER_EVENTS);
  }

  public boolean hasRecordMetadata() {
    return flags.contains(Flag.RECORD_METADATA);
  }

  public Optional<String> getName() {
    return name;
  }

  public Optional<Duration> getWatermarkInterval() {
    return watermarkInterval;
  }

  private ReaderOptions withFlag(Flag flag) {
    Set<Flag> extended = EnumSet.of(flag);
    extended.addAll(flags);
    return new ReaderOptions(start, tags, extended, name, watermarkInterval);
  }
}
