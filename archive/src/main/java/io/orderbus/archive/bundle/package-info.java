/** The objects that hold the recent entries of many quiet streams. See journal/tail-bundles.md. */
@NullMarked
package io.orderbus.archive.bundle;

import org.jspecify.annotations.NullMarked;
