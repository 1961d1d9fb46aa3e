/**
 * A stream's history in the object store: the key layout, the object format, uploads, cached reads
 * and deletion. Runs on the event loop. May depend on: protocol, transport, node. Must not depend
 * on {@code s3}, or on the rest of the broker.
 */
@NullMarked
package io.orderbus.archive;

import org.jspecify.annotations.NullMarked;
