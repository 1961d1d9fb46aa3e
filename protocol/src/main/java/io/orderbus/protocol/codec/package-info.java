/** Derives the binary encoding of a record from its declaration. Codecs are thread-safe. */
@NullMarked
package io.orderbus.protocol.codec;

import org.jspecify.annotations.NullMarked;
