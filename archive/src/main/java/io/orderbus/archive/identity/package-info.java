/**
 * Proves that a bucket is the cluster's, and that it has the uploaded objects. Start at {@code
 * BucketGate}.
 */
@NullMarked
package io.orderbus.archive.identity;

import org.jspecify.annotations.NullMarked;
