/**
 * A standby cluster's view of its primary: the connections, the metadata and the settings. Runs on
 * the event loop.
 */
@NullMarked
package io.orderbus.broker.primary;

import org.jspecify.annotations.NullMarked;
