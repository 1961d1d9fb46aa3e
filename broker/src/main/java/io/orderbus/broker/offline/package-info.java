/**
 * Offline tools that need only the bucket: {@link io.orderbus.broker.offline.BucketVerifier} and
 * {@link io.orderbus.broker.offline.ClusterRestorer}. They block, use threads of their own, and
 * never run in a broker. Depends on {@code archive} and {@code log}.
 */
@NullMarked
package io.orderbus.broker.offline;

import org.jspecify.annotations.NullMarked;
