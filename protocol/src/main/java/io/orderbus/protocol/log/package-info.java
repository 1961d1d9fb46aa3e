/**
 * The format of a stream's log: entries, and the batches and producer states inside them. The same
 * bytes travel on the wire, rest in the WAL and are uploaded to the object store. Not thread-safe.
 */
@NullMarked
package io.orderbus.protocol.log;

import org.jspecify.annotations.NullMarked;
