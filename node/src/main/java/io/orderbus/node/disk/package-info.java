/**
 * The file system as an interface, so that the simulation can replace it. Calls block: a server
 * makes them while it starts, and afterwards only in tasks of an {@link
 * io.orderbus.node.disk.IoThread}. May depend on: protocol, transport.
 */
@NullMarked
package io.orderbus.node.disk;

import org.jspecify.annotations.NullMarked;
