/** Consumer groups: the classic rebalance protocol, and offsets as named readers. */
@NullMarked
package io.orderbus.kafka.group;

import org.jspecify.annotations.NullMarked;
