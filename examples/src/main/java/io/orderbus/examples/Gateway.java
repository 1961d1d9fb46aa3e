package io.orderbus.examples;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.Request;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Appends the requests of one gateway, and reads the execution reports of its orders. The client
 * handles retries and failover, so a gateway never sends a request twice. For one thread.
 */
public final class Gateway implements AutoCloseable {
  private static final int MAX_POLL_RECORD_COUNT = 4096;

  private final int gatewayId;
  private final Producer producer;
  private final StreamReader reader;
  private final ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);

  /**
   * Fences the previous instance of {@code gatewayId}, and reads from the end of the stream.
   *
   * @param listener gets each request's result, on the client's thread. Acknowledge a request to
   *     the trader when it is committed, and refuse it when it is rejected. After an unknown
   *     result, wait for the final one.
   */
  public Gateway(OrderbusClient client, String streamName, int gatewayId, AppendListener listener) {
    this.gatewayId = gatewayId;
    producer = client.openProducer(streamName, "gateway-" + gatewayId, listener);
    reader = client.openReader(streamName, client.getEndOffset(streamName));
  }

  /** Queues {@code request} without blocking. If this returns false, it will never commit. */
  public boolean trySubmitRequest(Request request, long correlationId) {
    ByteBuffer payload = MessageCodec.encodeMessage(request, buffer);
    return producer.tryAppendRecord(payload, correlationId) == AppendStatus.ACCEPTED;
  }

  /** Passes this gateway's new reports to {@code handler}, without blocking. */
  public void pollReports(Consumer<ExecutionReport> handler) {
    reader.pollRecords(
        (_, _, payload) -> {
          if (MessageCodec.decodeMessage(payload).orElse(null) instanceof ExecutionReport report
              && report.gatewayId() == gatewayId) {
            handler.accept(report);
          }
        },
        MAX_POLL_RECORD_COUNT);
  }

  /** Waits until each queued request has a first result. */
  @Override
  public void close() {
    producer.close();
    reader.close();
  }
}
