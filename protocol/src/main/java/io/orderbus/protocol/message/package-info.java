/**
 * The wire schema. Each record's declaration defines its encoding, so any change to the components
 * of a record needs a new wire version.
 *
 * <p>A {@code ByteBuf} or an entry in a received message is valid only until its handler returns.
 */
@NullMarked
package io.orderbus.protocol.message;

import org.jspecify.annotations.NullMarked;
