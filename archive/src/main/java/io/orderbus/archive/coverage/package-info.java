/**
 * Decides where a stream ends in the bucket, and which entries before that end are missing. It
 * sends no request: {@code verify}, {@code restore} and the loss assessment supply the evidence.
 */
@NullMarked
package io.orderbus.archive.coverage;

import org.jspecify.annotations.NullMarked;
