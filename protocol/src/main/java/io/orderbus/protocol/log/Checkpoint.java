package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.Since;
import java.util.List;
import java.util.Map;

/**
 * The body of a checkpoint entry: the producer table, the named readers and the timestamp resets
 * after all earlier entries.
 *
 * @param pages the locations of the evicted rows, oldest first
 * @param lastEvent the last earlier entry that opened or closed a producer, or an upper bound of it
 *     in a log of an earlier format. Index 0 and offset -1 mean that there is none.
 * @param lastRecordMicros the timestamp of the last earlier record, or likewise an upper bound
 * @param lastEventMicros the same for {@code lastEvent}
 * @param offloadedIndex the object store had all entries up to this one when the checkpoint was
 *     ordered, or 0
 */
public record Checkpoint(
    List<ProducerState> producers,
    List<ProducerPage> pages,
    TimestampResets timestampResets,
    EpochShifts epochShifts,
    LogPosition lastEvent,
    long lastRecordMicros,
    long lastEventMicros,
    long offloadedIndex,
    @Since(4) List<NamedReaderState> readers) {
  public static final LogPosition NO_EVENT = LogPosition.atIndex(0);

  /** Stands for the field in formats that lack it, until {@link #decodeEntry} replaces it. */
  private static final LogPosition UNKNOWN_EVENT = LogPosition.atIndex(LogPosition.UNKNOWN_INDEX);

  public static final BodyCodec<Checkpoint> CODEC =
      new BodyCodec<>(
          Checkpoint.class,
          4,
          Map.of(2, Version2::decodeCheckpoint, 3, Version3::decodeCheckpoint));

  /** A checkpoint in format version 2. */
  public record Version2(List<ProducerState> producers) {
    private static final Codec<Version2> CODEC =
        Codec.of(Version2.class).forVersion(SchemaVersions.OLDEST);

    private static Checkpoint decodeCheckpoint(ByteBuf input) {
      return new Checkpoint(CODEC.decode(input).producers()).withLastEvent(UNKNOWN_EVENT);
    }
  }

  /** A checkpoint in format version 3. */
  public record Version3(
      List<ProducerState> producers, List<ProducerPage> pages, TimestampResets timestampResets) {
    private static final Codec<Version3> CODEC =
        Codec.of(Version3.class).forVersion(SchemaVersions.OLDEST);

    private static Checkpoint decodeCheckpoint(ByteBuf input) {
      Version3 body = CODEC.decode(input);
      return new Checkpoint(
          body.producers,
          body.pages,
          body.timestampResets,
          EpochShifts.NONE,
          UNKNOWN_EVENT,
          0,
          0,
          0,
          List.of());
    }
  }

  /** Creates the checkpoint of a table that has evicted no row, and shifted no epoch. */
  public Checkpoint(List<ProducerState> producers) {
    this(
        producers, List.of(), TimestampResets.NONE, EpochShifts.NONE, NO_EVENT, 0, 0, 0, List.of());
  }

  /** Decodes the body of {@code entry}, and bounds the fields that its format lacks. */
  public static Checkpoint decodeEntry(Entry entry) {
    Checkpoint body = CODEC.decode(entry.getBody());
    if (!body.lastEvent.equals(UNKNOWN_EVENT)) {
      return body;
    }
    // A row has the offset of its open, but not of its close. Evicted rows are closed.
    long maxOffset =
        body.pages.isEmpty() && body.producers.stream().allMatch(ProducerState::open)
            ? body.producers.stream()
                .mapToLong(row -> row.getNewestEpoch().openOffset())
                .max()
                .orElse(LogPosition.UNKNOWN_OFFSET)
            : entry.getBaseOffset();
    return new Checkpoint(
        body.producers,
        body.pages,
        body.timestampResets,
        body.epochShifts,
        maxOffset == LogPosition.UNKNOWN_OFFSET
            ? NO_EVENT
            : new LogPosition(entry.getIndex(), maxOffset),
        entry.getTimestampMicros(),
        entry.getTimestampMicros(),
        body.offloadedIndex,
        body.readers);
  }

  public Checkpoint withTimestampResets(TimestampResets resets) {
    return new Checkpoint(
        producers,
        pages,
        resets,
        epochShifts,
        lastEvent,
        lastRecordMicros,
        lastEventMicros,
        offloadedIndex,
        readers);
  }

  public Checkpoint withLastEvent(LogPosition position) {
    return new Checkpoint(
        producers,
        pages,
        timestampResets,
        epochShifts,
        position,
        lastRecordMicros,
        lastEventMicros,
        offloadedIndex,
        readers);
  }

  public Checkpoint withOffloadedIndex(long index) {
    return new Checkpoint(
        producers,
        pages,
        timestampResets,
        epochShifts,
        lastEvent,
        lastRecordMicros,
        lastEventMicros,
        index,
        readers);
  }
}
