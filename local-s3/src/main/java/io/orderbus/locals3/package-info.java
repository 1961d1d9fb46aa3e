/** An S3-compatible server for local clusters and tests, run as a separate process. */
@NullMarked
package io.orderbus.locals3;

import org.jspecify.annotations.NullMarked;
