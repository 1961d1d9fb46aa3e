/**
 * Executes the commands and queries of a stream's clients. Runs on the event loop. Among the
 * packages of {@code owner}, it may depend only on {@code ordering}.
 */
@NullMarked
package io.orderbus.broker.owner.command;

import org.jspecify.annotations.NullMarked;
