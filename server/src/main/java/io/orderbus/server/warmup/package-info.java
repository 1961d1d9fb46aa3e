/**
 * Runs traffic and failovers in a private cluster on loopback sockets, so that a server's first
 * peak and first failover run compiled code. May depend on: config, console.
 */
@NullMarked
package io.orderbus.server.warmup;

import org.jspecify.annotations.NullMarked;
