package io.orderbus.benchmark.kafka;

import io.orderbus.benchmark.Threads;
import io.orderbus.rig.bus.BusReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Runs a consumer on its own thread until the process exits. One other thread polls the reader. */
final class TopicReader implements BusReader {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final BlockingQueue<ConsumerRecords<ByteBuffer, ByteBuffer>> fetches =
      new ArrayBlockingQueue<>(8);
  private Iterator<ConsumerRecord<ByteBuffer, ByteBuffer>> records = Collections.emptyIterator();

  private TopicReader() {}

  static TopicReader start(
      Consumer<ByteBuffer, ByteBuffer> consumer, TopicPartition partition, long fromOffset) {
    consumer.assign(List.of(partition));
    consumer.seek(partition, fromOffset);
    TopicReader reader = new TopicReader();
    Threads.startLoop("consumer-" + partition, () -> reader.fetchRecords(consumer));
    return reader;
  }

  @Override
  public int pollRecords(Handler handler, int maxRecordCount) {
    if (!records.hasNext() && !fetches.isEmpty()) {
      records = fetches.remove().iterator();
    }
    int recordCount = 0;
    for (; recordCount < maxRecordCount && records.hasNext(); recordCount++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.next();
      handler.handleRecord(record.offset(), record.value());
    }
    return recordCount;
  }

  private void fetchRecords(Consumer<ByteBuffer, ByteBuffer> consumer) {
    try {
      while (true) {
        fetches.put(consumer.poll(POLL_TIMEOUT));
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the consumer thread was interrupted", e);
    }
  }
}
