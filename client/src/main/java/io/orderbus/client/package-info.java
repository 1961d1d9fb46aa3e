/**
 * The client library: producers, readers and administration. Start at {@link
 * io.orderbus.client.OrderbusClient}. Each type states its thread safety. No type here exposes a
 * transport or wire type.
 */
@NullMarked
package io.orderbus.client;

import org.jspecify.annotations.NullMarked;
