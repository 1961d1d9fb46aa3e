/**
 * What a broker keeps for its clients: producer sessions and subscriptions. Both are fed from the
 * committed log, so they work alike on an owner and a follower, and outlast a failover. Runs on the
 * event loop. Must not depend on {@code owner} or {@code follower}.
 */
@NullMarked
package io.orderbus.broker.session;

import org.jspecify.annotations.NullMarked;
