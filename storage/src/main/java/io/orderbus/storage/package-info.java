/** The storage node, which holds write-ahead log replicas. */
@NullMarked
package io.orderbus.storage;

import org.jspecify.annotations.NullMarked;
