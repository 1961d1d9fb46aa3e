package io.orderbus.kafka.fetch;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.ReaderSet;
import io.orderbus.kafka.request.BufferBudget;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.node.access.Permission.Action;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Answers the Fetch requests of one connection, without fetch sessions. Not thread-safe. */
public final class FetchHandler implements AutoCloseable {
  /**
   * A consumer omits a topic while it holds records of it, so one omission does not close a reader.
   */
  private static final Duration READER_IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final OrderbusClient client;
  private final ReaderSet readerSet;
  private final Map<String, TopicReader> readersByTopic = new HashMap<>();
  private final Map<String, TopicReader.LastPosition> lastPositionsByTopic = new HashMap<>();

  public FetchHandler(OrderbusClient client) {
    this.client = client;
    this.readerSet = client.createReaderSet(ReaderSet.Order.ARRIVAL);
  }

  public FetchResponseData handleFetch(
      Caller caller, BufferBudget.Account account, FetchRequestData request) {
    var response = new FetchResponseData();
    if (request.sessionId() != 0) {
      return response.setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }
    var fetch = new Fetch(caller, account, request, readerSet);
    long nowNanos = System.nanoTime();
    Set<String> requestedTopics = new HashSet<>();
    for (FetchTopic topic : request.topics()) {
      String name = topic.topic();
      var topicResponse = new FetchableTopicResponse().setTopic(name);
      response.responses().add(topicResponse);
      for (FetchPartition partition : topic.partitions()) {
        var result =
            new PartitionData()
                .setPartitionIndex(partition.partition())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
        topicResponse.partitions().add(result);
        try {
          caller.checkAccess(Action.READ, name, partition.partition());
          if (!requestedTopics.add(name)) {
            throw new RequestException(Errors.INVALID_REQUEST, "a fetch repeats topic " + name);
          }
          TopicReader reader = getReader(name, partition);
          reader.setLastUseNanos(nowNanos);
          fetch.addPartition(partition, result, reader, () -> closeReader(name));
        } catch (RequestException e) {
          fetch.failPartition(result, e);
        }
      }
    }
    fetch.collectRecords();
    readersByTopic.entrySet().stream()
        .filter(
            entry -> nowNanos - entry.getValue().getLastUseNanos() > READER_IDLE_TIMEOUT.toNanos())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::closeReader);
    return response;
  }

  @Override
  public void close() {
    readersByTopic.values().forEach(TopicReader::close);
    readersByTopic.clear();
  }

  private TopicReader getReader(String topic, FetchPartition request) {
    TopicReader reader = readersByTopic.get(topic);
    if (reader == null || !reader.isContinuedBy(request)) {
      closeReader(topic);
      reader = new TopicReader(client, topic, request, lastPositionsByTopic.remove(topic));
      readersByTopic.put(topic, reader);
    }
    return reader;
  }

  private void closeReader(String topic) {
    TopicReader reader = readersByTopic.remove(topic);
    if (reader != null) {
      lastPositionsByTopic.compute(topic, (_, _) -> reader.findLastPosition());
      reader.close();
    }
  }
}
