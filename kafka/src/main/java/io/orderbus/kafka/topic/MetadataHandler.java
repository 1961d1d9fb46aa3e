package io.orderbus.kafka.topic;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.StreamHistory;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.Concurrency;
import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.protocol.Address;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/** Answers Metadata. It never creates a topic. Thread-safe. */
public final class MetadataHandler {
  /** Kafka reserves the topic ids whose upper half is zero. */
  private static final long TOPIC_ID_PREFIX = 0x6f72_6465_7262_7573L;

  private final OrderbusClient client;
  private final EndpointSet endpoints;
  private final String clusterId;

  public MetadataHandler(OrderbusClient client, EndpointSet endpoints, String clusterId) {
    this.client = client;
    this.endpoints = endpoints;
    this.clusterId = clusterId;
  }

  /**
   * Throws if all topics are requested and cannot be listed, for which the response has no error
   * code.
   */
  public MetadataResponseData handleMetadata(
      Caller caller, MetadataRequestData request, short version) {
    var response =
        new MetadataResponseData()
            .setClusterId(clusterId)
            .setControllerId(endpoints.getOwnNodeId());
    if (request.topics() == null || (version == 0 && request.topics().isEmpty())) {
      List<StreamDescription> streams =
          client.getAdmin().listStreams().stream()
              .filter(stream -> caller.hasRight(Action.LOOK_UP, stream.name()))
              .toList();
      response
          .topics()
          .addAll(Concurrency.mapConcurrently(streams, stream -> describeStream(caller, stream)));
    } else {
      response
          .topics()
          .addAll(
              Concurrency.mapConcurrently(request.topics(), topic -> describeTopic(caller, topic)));
    }
    for (int nodeId : endpoints.listRespondingNodeIds()) {
      Address address = endpoints.getAddress(nodeId);
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(nodeId)
                  .setHost(address.host())
                  .setPort(address.port()));
    }
    return response;
  }

  /** A listing lacks the ids of later generations. */
  private MetadataResponseTopic describeStream(Caller caller, StreamDescription stream) {
    return stream.resumedOffsets().isEmpty()
        ? createTopic(
            stream.name(), stream.streamId(), LeaderEpochs.computeEpoch(stream.streamId(), 0))
        : describeTopic(caller, new MetadataRequestTopic().setName(stream.name()));
  }

  private MetadataResponseTopic describeTopic(Caller caller, MetadataRequestTopic topic) {
    if (topic.name() == null) {
      return new MetadataResponseTopic()
          .setTopicId(topic.topicId())
          .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
    }
    try {
      caller.checkAccess(Action.LOOK_UP, topic.name(), 0);
      StreamHistory history = client.getStreamHistory(topic.name());
      return createTopic(topic.name(), history.start().streamId(), LeaderEpochs.getEpoch(history));
    } catch (OrderbusException | RequestException e) {
      RequestException error = RequestException.convertFailure(e, Errors.LEADER_NOT_AVAILABLE);
      short errorCode = error.reportError(caller);
      var response = new MetadataResponseTopic().setName(topic.name());
      if (error.getError() != Errors.LEADER_NOT_AVAILABLE) {
        return response.setErrorCode(errorCode);
      }
      // For an error of the topic, a librdkafka group assigns nothing, and never rebalances again.
      return response.setPartitions(
          List.of(
              new MetadataResponsePartition()
                  .setErrorCode(errorCode)
                  .setLeaderId(MetadataResponse.NO_LEADER_ID)
                  .setLeaderEpoch(LeaderEpochs.NONE)));
    }
  }

  private MetadataResponseTopic createTopic(String name, int streamId, int leaderEpoch) {
    int leaderId = endpoints.selectNodeId(name);
    var partition =
        new MetadataResponsePartition()
            .setLeaderId(leaderId)
            .setLeaderEpoch(leaderEpoch)
            .setReplicaNodes(List.of(leaderId))
            .setIsrNodes(List.of(leaderId));
    return new MetadataResponseTopic()
        .setName(name)
        .setTopicId(new Uuid(TOPIC_ID_PREFIX, streamId))
        .setPartitions(List.of(partition));
  }
}
