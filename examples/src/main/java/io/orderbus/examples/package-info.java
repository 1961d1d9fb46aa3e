/** Example applications built on the client library. */
@NullMarked
package io.orderbus.examples;

import org.jspecify.annotations.NullMarked;
