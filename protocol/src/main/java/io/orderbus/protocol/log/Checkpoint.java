package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.codec.Codec;
import java.util.List;
import java.util.Map;

/**
 * The body of a checkpoint entry: the producer table and the timestamp resets after all earlier
 * entries.
 *
 * @param pages the locations of the evicted rows, oldest first
 */
public record Checkpoint(
    List<ProducerState> producers,
    List<ProducerPage> pages,
    TimestampResets timestampResets,
    EpochShifts epochShifts) {
  public static final BodyCodec<Checkpoint> CODEC =
      new BodyCodec<>(
          Checkpoint.class,
          4,
          Map.of(2, Version2::decodeCheckpoint, 3, Version3::decodeCheckpoint));

  /** A checkpoint in format version 2. */
  public record Version2(List<ProducerState> producers) {
    private static final Codec<Version2> CODEC = Codec.of(Version2.class);

    private static Checkpoint decodeCheckpoint(ByteBuf input) {
      return new Checkpoint(CODEC.decode(input).producers());
    }
  }

  /** A checkpoint in format version 3. */
  public record Version3(
      List<ProducerState> producers, List<ProducerPage> pages, TimestampResets timestampResets) {
    private static final Codec<Version3> CODEC = Codec.of(Version3.class);

    private static Checkpoint decodeCheckpoint(ByteBuf input) {
      Version3 body = CODEC.decode(input);
      return new Checkpoint(body.producers, body.pages, body.timestampResets, EpochShifts.NONE);
    }
  }

  /** Creates the checkpoint of a table that has evicted no row, and shifted no epoch. */
  public Checkpoint(List<ProducerState> producers) {
    this(producers, List.of(), TimestampResets.NONE, EpochShifts.NONE);
  }

  public Checkpoint withTimestampResets(TimestampResets resets) {
    return new Checkpoint(producers, pages, resets, epochShifts);
  }
}
