/** Streams as topics: their metadata, offsets and leader epochs. */
@NullMarked
package io.orderbus.kafka.topic;

import org.jspecify.annotations.NullMarked;
