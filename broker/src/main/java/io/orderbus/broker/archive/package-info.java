/**
 * A stream's history in the object store: the key layout, the object format, uploads and cached
 * reads. Everything is called on the event loop, and only {@link
 * io.orderbus.broker.archive.S3ObjectStore} has threads of its own. May depend on: protocol,
 * transport. Must not depend on the rest of the broker.
 */
@NullMarked
package io.orderbus.broker.archive;

import org.jspecify.annotations.NullMarked;
