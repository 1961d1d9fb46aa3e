package io.orderbus.protocol.log;

import io.orderbus.protocol.codec.TypeId;

/** The body of an entry that changes a stream's named readers. */
public sealed interface ReaderChange {
  BodyCodec<ReaderChange> CODEC = new BodyCodec<>(ReaderChange.class, 2);

  /** Adds the row, or replaces the one of its name. */
  @TypeId(1)
  record PutReader(NamedReaderState row) implements ReaderChange {}

  @TypeId(2)
  record RemoveReader(String name) implements ReaderChange {}
}
