/** Uploads and deletes the objects and snapshots of a stream. Start at {@code Archive}. */
@NullMarked
package io.orderbus.archive.stream;

import org.jspecify.annotations.NullMarked;
