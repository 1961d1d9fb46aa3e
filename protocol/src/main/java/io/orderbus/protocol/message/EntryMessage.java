package io.orderbus.protocol.message;

import io.orderbus.protocol.log.Entry;

/**
 * A message whose encoding ends with its entry's length and bytes. So a transport can encode the
 * other fields, and append a {@linkplain Entry#isShared shared} entry without a copy.
 */
public interface EntryMessage {
  Entry entry();

  /** Returns this message with {@code newEntry} in place of its entry. */
  Message withEntry(Entry newEntry);
}
