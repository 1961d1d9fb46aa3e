/**
 * A broker's copy of a stream's tail, and the producer table that derives from it. Owners and
 * followers share this code. Runs on the event loop. Depends on no other broker package.
 */
@NullMarked
package io.orderbus.broker.log;

import org.jspecify.annotations.NullMarked;
