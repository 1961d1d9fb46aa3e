package io.orderbus.protocol.log;

import io.orderbus.protocol.codec.TypeId;
import java.util.List;

/** Moves rows between a producer table and its pages in the log. It changes no producer's state. */
public sealed interface PagingChange {
  BodyCodec<PagingChange> CODEC = new BodyCodec<>(PagingChange.class, 3);

  /** Moves {@code rows}, all closed, from the table to a new page: this entry. */
  @TypeId(1)
  record EvictRows(List<ProducerState> rows) implements PagingChange {}

  /** Moves {@code row} from a page back to the table. */
  @TypeId(2)
  record LoadRow(long pageId, ProducerState row) implements PagingChange {}

  /** Repeats the {@code rows} of a page, so that its earlier entry can expire. */
  @TypeId(3)
  record CopyPage(long pageId, List<ProducerState> rows) implements PagingChange {}
}
