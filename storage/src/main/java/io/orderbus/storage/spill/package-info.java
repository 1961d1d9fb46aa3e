/**
 * Moves untrimmed entries from the WAL to indexed files. Owned by the event loop. May depend on:
 * storage.file, storage.index, storage.wal.
 */
@NullMarked
package io.orderbus.storage.spill;

import org.jspecify.annotations.NullMarked;
