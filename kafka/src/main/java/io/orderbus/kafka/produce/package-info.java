/** Appending: the decoding of batches, and Kafka's idempotence on top of named producers. */
@NullMarked
package io.orderbus.kafka.produce;

import org.jspecify.annotations.NullMarked;
