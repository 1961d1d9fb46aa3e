/** The cluster state that the controllers replicate, and that every node caches. */
@NullMarked
package io.orderbus.protocol.metadata;

import org.jspecify.annotations.NullMarked;
