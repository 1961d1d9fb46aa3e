/**
 * Keeps objects from expiring by a lifecycle rule, and reads the copies of an earlier cluster's.
 */
@NullMarked
package io.orderbus.archive.renewal;

import org.jspecify.annotations.NullMarked;
