/**
 * Decides whether this broker's network is slower than another broker's, from the transport's
 * measurements of its links. Runs on the event loop. See journal/link-measurement.md.
 */
@NullMarked
package io.orderbus.broker.path;

import org.jspecify.annotations.NullMarked;
