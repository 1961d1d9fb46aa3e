/**
 * An owner's changes to the metadata of its stream. Runs on the event loop. Depends on no other
 * package of {@code owner}.
 */
@NullMarked
package io.orderbus.broker.owner.proposal;

import org.jspecify.annotations.NullMarked;
