/** Code that the server processes share. */
@NullMarked
package io.orderbus.node;

import org.jspecify.annotations.NullMarked;
