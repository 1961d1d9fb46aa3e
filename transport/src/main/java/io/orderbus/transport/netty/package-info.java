/**
 * The production event loop and TCP network, on Netty. {@link
 * io.orderbus.transport.netty.NettyRuntime} is the entry point, and {@link
 * io.orderbus.transport.netty.WireFormat} defines the bytes. All state belongs to the runtime's
 * thread. Only the code that assembles a process or a client may depend on this package.
 */
@NullMarked
package io.orderbus.transport.netty;

import org.jspecify.annotations.NullMarked;
