package io.orderbus.protocol.log;

import io.orderbus.protocol.codec.Codec;
import java.util.List;

/** The body of a checkpoint entry: the producer table after all earlier entries. */
public record Checkpoint(List<ProducerState> producers) {
  public static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);
}
