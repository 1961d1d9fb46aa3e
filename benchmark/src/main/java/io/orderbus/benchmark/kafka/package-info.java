/**
 * Kafka as a system of the rig: one topic with one partition per stream. Each class states its
 * threading. May depend on: the rig, the parent package and Kafka.
 */
@NullMarked
package io.orderbus.benchmark.kafka;

import org.jspecify.annotations.NullMarked;
