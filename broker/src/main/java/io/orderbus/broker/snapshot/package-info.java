/**
 * Applications' snapshots: passes their parts between clients and the object store, commits them in
 * the controllers, and deletes obsolete ones. Any broker serves any stream, and keeps no state of a
 * transfer. Runs on the event loop. See journal/snapshots.md.
 */
@NullMarked
package io.orderbus.broker.snapshot;

import org.jspecify.annotations.NullMarked;
