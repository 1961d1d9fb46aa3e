/**
 * Uploads committed entries to the object store, and applies the retention. Runs on the event loop.
 * Among the packages of {@code owner}, it may depend only on {@code proposal} and {@code ordering}.
 */
@NullMarked
package io.orderbus.broker.owner.offload;

import org.jspecify.annotations.NullMarked;
