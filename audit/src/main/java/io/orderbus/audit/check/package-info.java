/** Checks a history against the promises. Single-threaded. May depend on: history. */
@NullMarked
package io.orderbus.audit.check;

import org.jspecify.annotations.NullMarked;
