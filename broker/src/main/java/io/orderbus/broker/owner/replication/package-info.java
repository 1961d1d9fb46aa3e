/**
 * Sends entries to targets and followers, commits them, and rolls to new segments. Runs on the
 * event loop. Among the packages of {@code owner}, it may depend only on {@code proposal}.
 */
@NullMarked
package io.orderbus.broker.owner.replication;

import org.jspecify.annotations.NullMarked;
