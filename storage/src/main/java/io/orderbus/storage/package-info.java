/**
 * The storage target: it stores, fences, reads and trims write-once segments. All state belongs to
 * the event loop; only tasks of I/O threads block. May depend on: protocol, transport, node.
 */
@NullMarked
package io.orderbus.storage;

import org.jspecify.annotations.NullMarked;
