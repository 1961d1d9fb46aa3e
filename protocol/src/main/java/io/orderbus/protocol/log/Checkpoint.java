package io.orderbus.protocol.log;

import java.util.List;

/** The body of a checkpoint entry: the producer table after all earlier entries. */
public record Checkpoint(List<ProducerState> producers) {
  public static final BodyCodec<Checkpoint> CODEC = new BodyCodec<>(Checkpoint.class);
}
