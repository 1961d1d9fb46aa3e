/**
 * Sends the committed entries of this broker's streams to standby clusters. Runs on the event loop.
 */
@NullMarked
package io.orderbus.broker.feed;

import org.jspecify.annotations.NullMarked;
