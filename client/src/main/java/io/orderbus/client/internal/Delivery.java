package io.orderbus.client.internal;

import io.netty.buffer.ByteBuf;
import io.orderbus.client.ProducerEvent;
import io.orderbus.protocol.log.Entry;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A verified entry on its way to the polling thread. The event loop prepares every object that a
 * poll needs, so a poll allocates nothing.
 *
 * @param payload a read-only view of {@code body}, with the same indexes
 * @param producerNames one for each run of records with the same epoch, if the reader needs them
 */
record Delivery(
    Entry entry,
    ByteBuf body,
    ByteBuffer payload,
    List<ProducerEvent> events,
    List<String> producerNames) {

  /** Takes ownership of {@code entry}. */
  static Delivery create(Entry entry, List<String> producerNames) {
    ByteBuf body = entry.getBody();
    return new Delivery(
        entry,
        body,
        body.nioBuffer().slice().asReadOnlyBuffer(),
        ProducerEvents.decodeEvents(entry),
        producerNames);
  }

  void release() {
    entry.bytes().release();
  }
}
