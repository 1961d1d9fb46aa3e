/**
 * The scheduler of all work that can wait for appends. Runs on the event loop. Depends on no other
 * package of {@code node}.
 */
@NullMarked
package io.orderbus.node.background;

import org.jspecify.annotations.NullMarked;
