/** The command of the Kafka endpoint; see docs/kafka.md. */
@NullMarked
package io.orderbus.kafka;

import org.jspecify.annotations.NullMarked;
