/**
 * The commands that run one server. They wire a node to its event loop, network and disk, and own
 * the process's life cycle. May depend on: config, console, warmup.
 */
@NullMarked
package io.orderbus.server;

import org.jspecify.annotations.NullMarked;
