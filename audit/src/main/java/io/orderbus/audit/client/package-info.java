/**
 * The client program, with one thread for each producer and reader. May depend on: history, and the
 * public API in io.orderbus.client.
 */
@NullMarked
package io.orderbus.audit.client;

import org.jspecify.annotations.NullMarked;
