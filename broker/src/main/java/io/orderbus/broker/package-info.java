/**
 * The broker: orders the streams that it owns, follows those that its clients use, and keeps
 * nothing on disk. This package connects the parts; start at {@link io.orderbus.broker.BrokerNode}.
 * All state belongs to one event loop. May depend on {@code node}, and on no other server module.
 */
@NullMarked
package io.orderbus.broker;

import org.jspecify.annotations.NullMarked;
