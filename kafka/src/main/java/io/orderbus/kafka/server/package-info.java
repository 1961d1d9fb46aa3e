/** Sockets, TLS, framing and the dispatch of requests. Each connection has two virtual threads. */
@NullMarked
package io.orderbus.kafka.server;

import org.jspecify.annotations.NullMarked;
