/**
 * Makes the JIT compiler compile the client's hot paths before an application needs them. The
 * servers' warm-up uses the same traffic. Not for applications. Calls block, and no class is
 * thread-safe. May depend on: the client, protocol, transport.
 */
@NullMarked
package io.orderbus.client.internal.warmup;

import org.jspecify.annotations.NullMarked;
