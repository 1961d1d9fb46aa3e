/**
 * Turns batches and control requests into the entries of the log. Runs on the event loop. Depends
 * on no other package of {@code owner}.
 */
@NullMarked
package io.orderbus.broker.owner.ordering;

import org.jspecify.annotations.NullMarked;
