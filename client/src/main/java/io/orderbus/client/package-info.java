/** The client library for producers, readers and administration. */
@NullMarked
package io.orderbus.client;

import org.jspecify.annotations.NullMarked;
