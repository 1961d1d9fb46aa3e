/**
 * Reads and searches of a stream's committed log, across the tail cache, the storage targets and
 * the object store. Runs on the event loop. Depends on {@code log}, {@code targets} and {@code
 * archive}.
 */
@NullMarked
package io.orderbus.broker.read;

import org.jspecify.annotations.NullMarked;
