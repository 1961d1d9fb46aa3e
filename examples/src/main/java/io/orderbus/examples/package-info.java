/**
 * A small trading venue on the public client API. A {@link io.orderbus.examples.Gateway} appends
 * order requests to a stream. The {@link io.orderbus.examples.Matcher} tails it, and appends
 * execution reports to the same stream exactly once. Each type states its thread safety. May depend
 * on: the public client API.
 */
@NullMarked
package io.orderbus.examples;

import org.jspecify.annotations.NullMarked;
