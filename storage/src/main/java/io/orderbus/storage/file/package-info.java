/**
 * The manifest, which says what each file holds, and windowed file reading. Depends on no other
 * storage package.
 */
@NullMarked
package io.orderbus.storage.file;

import org.jspecify.annotations.NullMarked;
