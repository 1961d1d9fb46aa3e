/**
 * The commands that use a cluster through the public client API. They block the main thread. May
 * depend on: config, console, local.
 */
@NullMarked
package io.orderbus.cli.client;

import org.jspecify.annotations.NullMarked;
