/** A server's TLS and rights. Calls block. */
@NullMarked
package io.orderbus.server.security;

import org.jspecify.annotations.NullMarked;
