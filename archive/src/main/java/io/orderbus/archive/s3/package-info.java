/**
 * The {@link io.orderbus.archive.ObjectStore} for the S3 API. Its requests run on threads of its
 * own. No other package of the broker depends on it.
 */
@NullMarked
package io.orderbus.archive.s3;

import org.jspecify.annotations.NullMarked;
