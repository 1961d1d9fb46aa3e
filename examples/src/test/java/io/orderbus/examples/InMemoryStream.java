package io.orderbus.examples;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.RejectReason;
import io.orderbus.client.StreamReader;
import io.orderbus.examples.Message.ExecutionReport;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;

/**
 * One stream, behind the client methods that a {@link Matcher} calls. It fences the matcher once
 * that has read the whole stream, so {@link Matcher#run} returns. For one thread.
 */
final class InMemoryStream {
  private final List<ByteBuffer> records = new ArrayList<>();
  private final IntPredicate isBatchRejected;
  private OptionalLong cursor = OptionalLong.empty();
  private Producer.State state = Producer.State.OPEN;
  private int batchCount;
  private int readOffset;

  /** {@code isBatchRejected} gets the index of each appended batch. */
  InMemoryStream(IntPredicate isBatchRejected) {
    this.isBatchRejected = isBatchRejected;
  }

  void addRecord(ByteBuffer payload) {
    records.add(payload);
  }

  List<ExecutionReport> readReports() {
    return records.stream()
        .flatMap(payload -> MessageCodec.decodeMessage(payload.duplicate()).stream())
        .filter(ExecutionReport.class::isInstance)
        .map(ExecutionReport.class::cast)
        .toList();
  }

  OrderbusClient createClient() {
    return createProxy(
        OrderbusClient.class,
        (method, arguments) ->
            switch (method) {
              case "openProducer" -> openProducer();
              case "openReader" -> openReader((long) arguments[1]);
              default -> throw new UnsupportedOperationException(method);
            });
  }

  private Producer openProducer() {
    state = Producer.State.OPEN;
    return createProxy(
        Producer.class,
        (method, arguments) ->
            switch (method) {
              case "getInitialPosition" -> new ProducerPosition(1, 0, cursor);
              case "getState" ->
                  state == Producer.State.OPEN && readOffset == records.size()
                      ? Producer.State.FENCED
                      : state;
              case "tryResume" -> tryResume();
              case "appendBatchAsync" ->
                  CompletableFuture.completedFuture(appendBatch((RecordBatch) arguments[0]));
              default -> throw new UnsupportedOperationException(method);
            });
  }

  private StreamReader openReader(long fromOffset) {
    readOffset = (int) fromOffset;
    return createProxy(
        StreamReader.class,
        (method, arguments) ->
            switch (method) {
              case "pollRecords" -> pollRecord((RecordHandler) arguments[0]);
              case "getNextOffset" -> (long) readOffset;
              default -> throw new UnsupportedOperationException(method);
            });
  }

  private int pollRecord(RecordHandler handler) {
    if (readOffset == records.size()) {
      return 0;
    }
    handler.handleRecord(readOffset, 0, records.get(readOffset).duplicate());
    readOffset++;
    return 1;
  }

  private Optional<ProducerPosition> tryResume() {
    if (state != Producer.State.HALTED) {
      return Optional.empty();
    }
    state = Producer.State.OPEN;
    return Optional.of(new ProducerPosition(1, 0, cursor));
  }

  private AppendResult appendBatch(RecordBatch batch) {
    if (isBatchRejected.test(batchCount++)) {
      state = Producer.State.HALTED;
      return new AppendResult.Rejected(RejectReason.UNAVAILABLE);
    }
    long firstOffset = records.size();
    ByteBuffer bytes = ByteBuffer.allocate(batch.getByteCount());
    batch.copyRecordsTo(bytes, 0);
    while (bytes.hasRemaining()) {
      byte[] payload = new byte[bytes.getInt()];
      bytes.get(payload);
      records.add(ByteBuffer.wrap(payload));
    }
    cursor = OptionalLong.of(batch.getCursor());
    return new AppendResult.Committed(firstOffset);
  }

  private static <T> T createProxy(Class<T> type, BiFunction<String, Object[], Object> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                method.getName().equals("close")
                    ? null
                    : methods.apply(method.getName(), arguments)));
  }

  int getRecordCount() {
    return records.size();
  }
}
