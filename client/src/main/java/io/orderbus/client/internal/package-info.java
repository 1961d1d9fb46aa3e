/**
 * The implementation of the client: deterministic state machines on an injected event loop and
 * network, and the thread-safe handles that applications hold. Not for applications.
 *
 * <p>A class runs on the event loop unless it states otherwise. May depend on: protocol, transport.
 */
@NullMarked
package io.orderbus.client.internal;

import org.jspecify.annotations.NullMarked;
