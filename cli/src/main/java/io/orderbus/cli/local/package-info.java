/**
 * A whole cluster on loopback, as detached processes with their files in one directory. May depend
 * on: config, console, and the public client API.
 */
@NullMarked
package io.orderbus.cli.local;

import org.jspecify.annotations.NullMarked;
