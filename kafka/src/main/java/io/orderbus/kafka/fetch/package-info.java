/** Reading: the readers of one connection, and the encoding of their records. */
@NullMarked
package io.orderbus.kafka.fetch;

import org.jspecify.annotations.NullMarked;
