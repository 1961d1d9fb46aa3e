/** Limits, addresses and errors that every format shares. Depends on no other orderbus module. */
@NullMarked
package io.orderbus.protocol;

import org.jspecify.annotations.NullMarked;
