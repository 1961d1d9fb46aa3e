/**
 * The bucket's keys and formats, the interface of an object store, and the requests that the other
 * packages share. Runs on the event loop. May depend on: protocol, transport, node. Must not depend
 * on {@code s3}, or on the rest of the broker.
 */
@NullMarked
package io.orderbus.archive;

import org.jspecify.annotations.NullMarked;
