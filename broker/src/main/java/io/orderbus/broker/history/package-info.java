/**
 * Finds and reports offloaded history that cannot be read. All state belongs to the broker's event
 * loop. See journal/unreadable-history.md.
 */
@NullMarked
package io.orderbus.broker.history;

import org.jspecify.annotations.NullMarked;
