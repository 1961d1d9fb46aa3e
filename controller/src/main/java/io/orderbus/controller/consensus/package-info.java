/**
 * Raft replication of the state machine, and its log on disk. The only package that uses MicroRaft.
 * Runs on the event loop. May depend on: state, protocol, transport, node.
 */
@NullMarked
package io.orderbus.controller.consensus;

import org.jspecify.annotations.NullMarked;
