/**
 * The rig's slow object store: the subset of the S3 API that a bus needs, on files, with a latency
 * added to each request. It runs as its own process and serves each request on its own thread.
 * Depends only on the JDK.
 */
@NullMarked
package io.orderbus.rig.objectstore;

import org.jspecify.annotations.NullMarked;
