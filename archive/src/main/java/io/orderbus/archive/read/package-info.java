/** Finds, downloads, caches and checks the objects of a stream. */
@NullMarked
package io.orderbus.archive.read;

import org.jspecify.annotations.NullMarked;
