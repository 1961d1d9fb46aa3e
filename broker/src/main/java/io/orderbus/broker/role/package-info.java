/**
 * What the owner and follower roles have in common, and the services that they work with. Runs on
 * the event loop. Must not depend on {@code owner}, {@code follower} or {@code session}.
 */
@NullMarked
package io.orderbus.broker.role;

import org.jspecify.annotations.NullMarked;
