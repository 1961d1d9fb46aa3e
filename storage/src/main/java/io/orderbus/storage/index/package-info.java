/**
 * The in-memory state of streams and segments, and the location of their entries. Owned by the
 * event loop. May depend on: storage.file.
 */
@NullMarked
package io.orderbus.storage.index;

import org.jspecify.annotations.NullMarked;
