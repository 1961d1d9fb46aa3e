/**
 * The write-ahead log that all segments share: group commit, the file pool and the scan at
 * start-up. Owned by the event loop. May depend on: storage.file, storage.index.
 */
@NullMarked
package io.orderbus.storage.wal;

import org.jspecify.annotations.NullMarked;
