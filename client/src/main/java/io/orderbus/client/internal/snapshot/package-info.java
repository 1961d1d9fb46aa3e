/**
 * Stores and loads snapshots over connections of their own. It reaches the rest of the client only
 * through {@link io.orderbus.client.internal.snapshot.ClientServices}. A class is confined to the
 * event loop unless it says otherwise.
 */
@NullMarked
package io.orderbus.client.internal.snapshot;

import org.jspecify.annotations.NullMarked;
