/**
 * The owner role. {@link io.orderbus.broker.owner.Owner} recovers a stream's tail, and then
 * connects the parts that order, replicate and offload its entries. Runs on the event loop. Must
 * not depend on {@code follower} or {@code session}.
 */
@NullMarked
package io.orderbus.broker.owner;

import org.jspecify.annotations.NullMarked;
