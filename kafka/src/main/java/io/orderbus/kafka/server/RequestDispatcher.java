package io.orderbus.kafka.server;

import io.orderbus.client.OrderbusClient;
import io.orderbus.kafka.group.GroupCoordinator;
import io.orderbus.kafka.group.GroupOffsetHandler;
import io.orderbus.kafka.produce.ProduceHandler;
import io.orderbus.kafka.request.BufferBudget;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.kafka.topic.MetadataHandler;
import io.orderbus.kafka.topic.OffsetHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Decodes a request, passes it to its handler, and encodes the response. Thread-safe. */
final class RequestDispatcher {
  /** The response to a request with {@code acks=0}, which is not sent. */
  static final ByteBuffer NO_RESPONSE = ByteBuffer.allocate(0);

  private final MetadataHandler metadata;
  private final OffsetHandler offsets;
  private final ProduceHandler producers;
  private final GroupCoordinator groups;
  private final GroupOffsetHandler groupOffsets;

  RequestDispatcher(OrderbusClient client, EndpointSet endpoints, String clusterId) {
    metadata = new MetadataHandler(client, endpoints, clusterId);
    offsets = new OffsetHandler(client);
    producers = new ProduceHandler(client);
    groups = new GroupCoordinator(endpoints);
    groupOffsets = new GroupOffsetHandler(client, groups);
  }

  /**
   * Blocks until the connection's next request may start. Any failure must close the connection.
   */
  CompletableFuture<ByteBuffer> dispatchRequest(
      Caller caller, ConnectionState state, BufferBudget.Account account, ByteBuffer frame)
      throws IOException {
    RequestHeader header = RequestHeader.parse(frame);
    short version = header.apiVersion();
    if (!ApiVersions.isSupported(header.apiKey(), version)) {
      if (header.apiKey() != ApiKeys.API_VERSIONS) {
        throw new IOException(
            "%s version %d is not supported".formatted(header.apiKey().name, version));
      }
      ApiMessage refusal =
          ApiVersions.createResponse().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
      return CompletableFuture.completedFuture(encodeResponse(header, refusal, (short) 0));
    }
    ApiMessage request = header.apiKey().messageType.newRequest();
    request.read(new ByteBufferAccessor(frame), version);
    CompletableFuture<? extends ApiMessage> response =
        switch (request) {
          case ProduceRequestData produce ->
              producers.handleProduce(caller, state.appends(), produce);
          case JoinGroupRequestData join -> groups.handleJoinGroup(caller, join);
          case SyncGroupRequestData sync -> groups.handleSyncGroup(sync);
          case FetchRequestData fetch ->
              CompletableFuture.completedFuture(
                  state.fetches().handleFetch(caller, account, fetch));
          default ->
              CompletableFuture.completedFuture(handleRequest(caller, state, request, version));
        };
    boolean expectsResponse =
        !(request instanceof ProduceRequestData produce && produce.acks() == 0);
    return response.thenApply(
        body -> expectsResponse ? encodeResponse(header, body, version) : NO_RESPONSE);
  }

  void runTimers() {
    groups.removeExpiredMembers();
    producers.closeIdleProducers();
  }

  private ApiMessage handleRequest(
      Caller caller, ConnectionState state, ApiMessage message, short version) {
    return switch (message) {
      case ApiVersionsRequestData _ -> ApiVersions.createResponse();
      case MetadataRequestData request -> metadata.handleMetadata(caller, request, version);
      case ListOffsetsRequestData request -> offsets.handleListOffsets(caller, request, version);
      case OffsetForLeaderEpochRequestData request ->
          offsets.handleOffsetForLeaderEpoch(caller, request);
      case InitProducerIdRequestData request -> producers.handleInitProducerId(caller, request);
      case FindCoordinatorRequestData request -> groups.handleFindCoordinator(caller, request);
      case HeartbeatRequestData request -> groups.handleHeartbeat(request);
      case LeaveGroupRequestData request -> groups.handleLeaveGroup(request);
      case OffsetCommitRequestData request ->
          groupOffsets.handleOffsetCommit(caller, state.offsets(), request);
      case OffsetFetchRequestData request ->
          groupOffsets.handleOffsetFetch(caller, state.offsets(), request, version);
      default -> throw new IllegalStateException("no handler for API key " + message.apiKey());
    };
  }

  private static ByteBuffer encodeResponse(
      RequestHeader header, ApiMessage response, short version) {
    return RequestUtils.serialize(
        header.toResponseHeader().data(),
        header.apiKey().responseHeaderVersion(version),
        response,
        version);
  }
}
