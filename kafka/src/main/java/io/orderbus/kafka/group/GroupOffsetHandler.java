package io.orderbus.kafka.group;

import io.orderbus.client.NamedReader;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.StreamHistory;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.Concurrency;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.kafka.topic.LeaderEpochs;
import io.orderbus.node.access.Permission.Action;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Answers OffsetCommit and OffsetFetch. A group is a named reader of each topic. Thread-safe. */
public final class GroupOffsetHandler {
  private static final long NO_OFFSET = -1;
  private static final Errors RETRY_ERROR = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  private final OrderbusClient client;
  private final GroupCoordinator coordinator;

  public GroupOffsetHandler(OrderbusClient client, GroupCoordinator coordinator) {
    this.client = client;
    this.coordinator = coordinator;
  }

  public OffsetCommitResponseData handleOffsetCommit(
      Caller caller, OffsetCommitRequestData request) {
    return new OffsetCommitResponseData()
        .setTopics(
            Concurrency.mapConcurrently(
                request.topics(),
                topic ->
                    new OffsetCommitResponseTopic()
                        .setName(topic.name())
                        .setPartitions(
                            topic.partitions().stream()
                                .map(
                                    partition ->
                                        commitOffset(caller, request, topic.name(), partition))
                                .toList())));
  }

  public OffsetFetchResponseData handleOffsetFetch(
      Caller caller, OffsetFetchRequestData request, short version) {
    var response = new OffsetFetchResponseData();
    boolean listsAllTopics = request.topics() == null;
    for (OffsetFetchResponseTopic topic :
        Concurrency.mapConcurrently(
            listsAllTopics ? listReadableTopics(caller) : request.topics(),
            topic ->
                new OffsetFetchResponseTopic()
                    .setName(topic.name())
                    .setPartitions(
                        topic.partitionIndexes().stream()
                            .map(
                                index ->
                                    fetchOffset(caller, request.groupId(), topic.name(), index))
                            .toList()))) {
      // From version 2 on, clients retry only an error of the whole response.
      if (version >= 2
          && topic.partitions().stream()
              .anyMatch(partition -> partition.errorCode() == RETRY_ERROR.code())) {
        return new OffsetFetchResponseData().setErrorCode(RETRY_ERROR.code());
      }
      if (!listsAllTopics || topic.partitions().getFirst().committedOffset() != NO_OFFSET) {
        response.topics().add(topic);
      }
    }
    return response;
  }

  private OffsetCommitResponsePartition commitOffset(
      Caller caller,
      OffsetCommitRequestData request,
      String topic,
      OffsetCommitRequestPartition partition) {
    var response =
        new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
    try {
      caller.checkAccess(Action.READ, topic, partition.partitionIndex());
      if (partition.committedMetadata() != null && !partition.committedMetadata().isEmpty()) {
        throw new RequestException(
            Errors.OFFSET_METADATA_TOO_LARGE, "a named reader stores no metadata");
      }
      checkOffset(topic, partition);
      coordinator.checkCommit(request);
      client.getNamedReaders().setPosition(topic, request.groupId(), partition.committedOffset());
      return response;
    } catch (OrderbusException | RequestException e) {
      return response.setErrorCode(reportFailure(caller, e));
    }
  }

  /** A commit would hide from the next consumer that its records were lost. */
  private void checkOffset(String topic, OffsetCommitRequestPartition partition) {
    long maxOffset = Long.MAX_VALUE;
    if (partition.committedLeaderEpoch() != LeaderEpochs.NONE) {
      StreamHistory history = LeaderEpochs.checkSettled(client.getStreamHistory(topic));
      maxOffset =
          LeaderEpochs.findTruncationOffset(
                  history.resumedOffsets(), partition.committedLeaderEpoch())
              .orElse(maxOffset);
    }
    if (partition.committedOffset() < 0 || partition.committedOffset() > maxOffset) {
      throw new RequestException(
          Errors.OFFSET_OUT_OF_RANGE,
          "offset %d of %s is negative, or follows lost records"
              .formatted(partition.committedOffset(), topic));
    }
  }

  private OffsetFetchResponsePartition fetchOffset(
      Caller caller, String groupId, String topic, int partitionIndex) {
    var response =
        new OffsetFetchResponsePartition()
            .setPartitionIndex(partitionIndex)
            .setCommittedOffset(NO_OFFSET);
    try {
      GroupCoordinator.checkGroupId(groupId);
      caller.checkAccess(Action.READ, topic, partitionIndex);
      for (NamedReader reader : client.getNamedReaders().listReaders(topic)) {
        if (!reader.name().equals(groupId)) {
          continue;
        }
        if (reader.stale()) {
          throw new RequestException(
              Errors.OFFSET_OUT_OF_RANGE,
              "the offset of group %s precedes a loss in %s; choose one with: orderbus reader set"
                  .formatted(groupId, topic));
        }
        response.setCommittedOffset(reader.offset());
      }
      return response;
    } catch (OrderbusException | RequestException e) {
      boolean isMissing =
          e instanceof OrderbusException failure
              && failure.getCode() == OrderbusException.Code.STREAM_NOT_FOUND;
      return isMissing ? response : response.setErrorCode(reportFailure(caller, e));
    }
  }

  private List<OffsetFetchRequestTopic> listReadableTopics(Caller caller) {
    return client.getAdmin().listStreams().stream()
        .filter(stream -> caller.hasRight(Action.READ, stream.name()))
        .map(
            stream ->
                new OffsetFetchRequestTopic()
                    .setName(stream.name())
                    .setPartitionIndexes(List.of(0)))
        .toList();
  }

  private static short reportFailure(Caller caller, RuntimeException failure) {
    boolean isTransient =
        failure instanceof OrderbusException e && e.getCode() == OrderbusException.Code.UNAVAILABLE;
    return RequestException.convertFailure(
            failure, isTransient ? RETRY_ERROR : Errors.POLICY_VIOLATION)
        .reportError(caller);
  }
}
