package io.orderbus.kafka.topic;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamHistory;
import io.orderbus.client.StreamReader;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.Concurrency;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.node.access.Permission.Action;
import java.time.Duration;
import java.time.Instant;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets and OffsetForLeaderEpoch. Thread-safe. */
public final class OffsetHandler {
  private static final Duration FIRST_RECORD_TIMEOUT = Duration.ofSeconds(10);

  private final OrderbusClient client;

  public OffsetHandler(OrderbusClient client) {
    this.client = client;
  }

  public ListOffsetsResponseData handleListOffsets(
      Caller caller, ListOffsetsRequestData request, short version) {
    return new ListOffsetsResponseData()
        .setTopics(
            Concurrency.mapConcurrently(
                request.topics(),
                topic ->
                    new ListOffsetsTopicResponse()
                        .setName(topic.name())
                        .setPartitions(
                            topic.partitions().stream()
                                .map(
                                    partition ->
                                        findOffset(caller, topic.name(), partition, version))
                                .toList())));
  }

  public OffsetForLeaderEpochResponseData handleOffsetForLeaderEpoch(
      Caller caller, OffsetForLeaderEpochRequestData request) {
    var response = new OffsetForLeaderEpochResponseData();
    response
        .topics()
        .addAll(
            Concurrency.mapConcurrently(
                request.topics(),
                topic ->
                    new OffsetForLeaderTopicResult()
                        .setTopic(topic.topic())
                        .setPartitions(
                            topic.partitions().stream()
                                .map(partition -> findEpochEnd(caller, topic.topic(), partition))
                                .toList())));
    return response;
  }

  private ListOffsetsPartitionResponse findOffset(
      Caller caller, String topic, ListOffsetsPartition request, short version) {
    var response = new ListOffsetsPartitionResponse().setPartitionIndex(request.partitionIndex());
    try {
      boolean isEarliest = request.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP;
      boolean isLatest = request.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP;
      caller.checkAccess(
          isEarliest || isLatest ? Action.LOOK_UP : Action.READ, topic, request.partitionIndex());
      StreamHistory history = getHistory(topic, request.currentLeaderEpoch());
      if (isEarliest) {
        response.setOffset(history.start().offset());
      } else if (isLatest) {
        response.setOffset(client.getEndOffset(topic));
      } else {
        seekTime(topic, Instant.ofEpochMilli(Math.max(0, request.timestamp())), response);
      }
      return version < 4 ? response : response.setLeaderEpoch(LeaderEpochs.getEpoch(history));
    } catch (OrderbusException | RequestException e) {
      return response.setErrorCode(reportFailure(caller, e));
    }
  }

  /**
   * Sets the offset and timestamp of the first retained record from {@code time} on, if there is
   * one.
   */
  private void seekTime(String topic, Instant time, ListOffsetsPartitionResponse response) {
    long endOffset = client.getEndOffset(topic);
    try (StreamReader reader = openReader(topic, time)) {
      RecordHandler handler =
          (offset, timestampMicros, _) ->
              response.setOffset(offset).setTimestamp(timestampMicros / 1000);
      if (reader.getNextOffset() < endOffset
          && reader.pollRecords(handler, 1, FIRST_RECORD_TIMEOUT) == 0) {
        throw new OrderbusException(
            OrderbusException.Code.UNAVAILABLE,
            "offset %d of %s was not read in time".formatted(reader.getNextOffset(), topic));
      }
    }
  }

  private StreamReader openReader(String topic, Instant time) {
    try {
      return client.openReader(topic, ReaderOptions.fromTime(time));
    } catch (OrderbusException e) {
      if (e.getCode() != OrderbusException.Code.EXPIRED) {
        throw e;
      }
      return client.openReader(topic, ReaderOptions.fromStart());
    }
  }

  private EpochEndOffset findEpochEnd(
      Caller caller, String topic, OffsetForLeaderPartition request) {
    var response = new EpochEndOffset().setPartition(request.partition());
    try {
      caller.checkAccess(Action.LOOK_UP, topic, request.partition());
      StreamHistory history = getHistory(topic, request.currentLeaderEpoch());
      if (request.leaderEpoch() < 0) {
        return response;
      }
      return response
          .setEndOffset(
              LeaderEpochs.findTruncationOffset(history, request.leaderEpoch())
                  .orElseGet(() -> client.getEndOffset(topic)))
          .setLeaderEpoch(request.leaderEpoch());
    } catch (OrderbusException | RequestException e) {
      return response.setErrorCode(reportFailure(caller, e));
    }
  }

  private StreamHistory getHistory(String topic, int clientEpoch) {
    StreamHistory history = LeaderEpochs.checkSettled(client.getStreamHistory(topic));
    LeaderEpochs.checkEpoch(clientEpoch, history);
    return history;
  }

  private static short reportFailure(Caller caller, RuntimeException failure) {
    return RequestException.convertFailure(failure, Errors.NOT_LEADER_OR_FOLLOWER)
        .reportError(caller);
  }
}
