package io.orderbus.kafka.produce;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.Limits;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/** Answers Produce and InitProducerId. Thread-safe. */
public final class ProduceHandler {
  private static final Duration APPENDER_IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_TIMEOUT_MILLIS = 60_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record AppenderKey(String streamName, String producerName) {}

  private final OrderbusClient client;
  private final Map<AppenderKey, Appender> appenders = new ConcurrentHashMap<>();

  /** A client's producers without idempotence share one name in each run of an endpoint. */
  private final long sharedProducerId = createProducerId();

  public ProduceHandler(OrderbusClient client) {
    this.client = client;
  }

  public InitProducerIdResponseData handleInitProducerId(
      Caller caller, InitProducerIdRequestData request) {
    if (request.transactionalId() != null) {
      var refusal =
          new RequestException(
              Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, "transactions are not supported");
      return new InitProducerIdResponseData().setErrorCode(refusal.reportError(caller));
    }
    return new InitProducerIdResponseData().setProducerId(createProducerId());
  }

  /** Returns once every batch is queued, so that the connection's next request can follow it. */
  public CompletableFuture<ProduceResponseData> handleProduce(
      Caller caller, ProduceSession session, ProduceRequestData request) {
    var response = new ProduceResponseData();
    var timeout = Duration.ofMillis(Math.clamp(request.timeoutMs(), 1, MAX_TIMEOUT_MILLIS));
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (TopicProduceData topic : request.topicData()) {
      var topicResponse = new TopicProduceResponse().setName(topic.name());
      response.responses().add(topicResponse);
      for (PartitionProduceData partition : topic.partitionData()) {
        var result = new PartitionProduceResponse().setIndex(partition.index());
        topicResponse.partitionResponses().add(result);
        results.add(
            appendPartition(caller, session, topic.name(), partition, timeout)
                .handle(
                    (offset, failure) ->
                        failure == null
                            ? result.setBaseOffset(offset)
                            : setFailure(caller, partition, result, failure)));
      }
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> response);
  }

  /** Closes the producers that have been idle. Call it periodically. */
  public void closeIdleProducers() {
    long cutoffNanos = System.nanoTime() - APPENDER_IDLE_TIMEOUT.toNanos();
    appenders.values().removeIf(appender -> appender.retireIfIdle(cutoffNanos));
  }

  private CompletableFuture<Long> appendPartition(
      Caller caller,
      ProduceSession session,
      String topic,
      PartitionProduceData partition,
      Duration timeout) {
    try {
      caller.checkAccess(Action.LOOK_UP, topic, partition.index());
      DecodedBatch batch = DecodedBatch.decodeRecords(partition.records());
      var key = new AppenderKey(topic, formatProducerName(caller, batch));
      caller.checkAccess(new Right(Action.APPEND, topic, key.producerName), partition.index());
      while (true) {
        Appender appender =
            appenders.computeIfAbsent(key, _ -> new Appender(client, topic, key.producerName));
        CompletableFuture<Long> offset =
            batch.isIdempotent()
                ? session.appendBatch(topic, appender, batch, timeout)
                : appender.appendBatch(batch, /* session= */ null, /* isOldest= */ false, timeout);
        if (offset != null) {
          return offset;
        }
        appenders.remove(key, appender);
      }
    } catch (OrderbusException | RequestException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private String formatProducerName(Caller caller, DecodedBatch batch) {
    String name =
        caller.name()
            + ".kafka-"
            + Long.toHexString(batch.isIdempotent() ? batch.producerId() : sharedProducerId);
    if (name.length() > Limits.MAX_NAME_LENGTH) {
      throw new RequestException(
          Errors.TOPIC_AUTHORIZATION_FAILED,
          "the producer name %s exceeds %d characters".formatted(name, Limits.MAX_NAME_LENGTH));
    }
    return name;
  }

  private static PartitionProduceResponse setFailure(
      Caller caller,
      PartitionProduceData partition,
      PartitionProduceResponse result,
      Throwable failure) {
    RequestException error = RequestException.convertFailure(failure, Errors.NOT_ENOUGH_REPLICAS);
    // Clients report a duplicate as a success, and librdkafka counts its offsets up from the base.
    long baseOffset =
        error.getError() == Errors.DUPLICATE_SEQUENCE_NUMBER
            ? -DecodedBatch.decodeRecords(partition.records()).records().getRecordCount()
            : -1;
    return result
        .setBaseOffset(baseOffset)
        .setErrorCode(error.reportError(caller))
        .setErrorMessage(error.getMessage());
  }

  private static long createProducerId() {
    return RANDOM.nextLong(Long.MAX_VALUE);
  }
}
