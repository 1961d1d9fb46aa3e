package io.orderbus.examples;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Appends the requests of one gateway, and reads the execution reports of its orders, which the
 * broker selects by their tag. The client handles retries and failover, so a gateway never sends a
 * request twice. If it closes, restarts or goes silent, the matcher cancels its orders. For one
 * thread.
 */
public final class Gateway implements AutoCloseable {
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(2);

  private static final Pattern PRODUCER_NAME = Pattern.compile("gateway-([1-9][0-9]{0,8})");
  private static final int MAX_GATEWAY_ID = 999_999_999;
  private static final int MAX_POLL_RECORD_COUNT = 4096;

  private record Received(long offset, long producerEpoch, ExecutionReport report) {}

  private final OrderbusClient client;
  private final String streamName;
  private final Producer producer;
  private final StreamReader reader;
  private final ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);
  private final Queue<Received> received = new ArrayDeque<>();

  /** Whether the matcher wrote the first of {@link #received}, whose epoch is not known yet. */
  private @Nullable CompletableFuture<Boolean> epochCheck;

  private long matcherEpoch;

  private Gateway(
      OrderbusClient client, String streamName, Producer producer, StreamReader reader) {
    this.client = client;
    this.streamName = streamName;
    this.producer = producer;
    this.reader = reader;
  }

  /**
   * Fences the previous instance of {@code gatewayId}.
   *
   * @param start the end of the stream, or the previous instance's {@link #getPosition}
   * @param listener gets each request's result, on the client's thread. Acknowledge a request to
   *     the trader when it is committed, and refuse it when it is rejected. After an unknown
   *     result, wait for the final one.
   */
  public static CompletableFuture<Gateway> openAsync(
      OrderbusClient client,
      String streamName,
      int gatewayId,
      ReaderOptions start,
      AppendListener listener) {
    if (gatewayId < 1 || gatewayId > MAX_GATEWAY_ID) {
      throw new IllegalArgumentException(
          "gatewayId=%d must be from 1 to %d".formatted(gatewayId, MAX_GATEWAY_ID));
    }
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withListener(listener)
            .withSessionTimeout(SESSION_TIMEOUT)
            .withContinuousSession();
    // The reader opens first, so it gets the cancels that fencing the previous instance causes.
    CancellableOpen open = new CancellableOpen();
    return open.finishWith(
        open.addStep(
                client.openReaderAsync(streamName, start.withTags(gatewayId)), StreamReader::close)
            .thenCompose(
                reader ->
                    open.addStep(
                            client.openProducerAsync(
                                streamName, getProducerName(gatewayId), options),
                            Producer::closeAsync)
                        .thenApply(producer -> new Gateway(client, streamName, producer, reader))));
  }

  public static String getProducerName(int gatewayId) {
    return "gateway-" + gatewayId;
  }

  /** Returns empty if {@code producerName} is not that of a gateway. */
  public static OptionalInt parseGatewayId(String producerName) {
    var name = PRODUCER_NAME.matcher(producerName);
    return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
  }

  /** Queues {@code request} without blocking. If this returns false, it will never commit. */
  public boolean trySubmitRequest(Request request, long correlationId) {
    ByteBuffer payload = MessageCodec.encodeMessage(request, buffer);
    return producer.tryAppendRecord(payload, correlationId) == AppendStatus.ACCEPTED;
  }

  /**
   * Passes this gateway's new reports to {@code handler}, without blocking. Any producer can use a
   * tag, so it drops the records that the matcher did not write. If {@code handler} throws, the
   * next poll starts with the same report.
   */
  public void pollReports(Consumer<ExecutionReport> handler) {
    if (received.isEmpty()) {
      reader.pollRecords((offset, _, payload) -> addRecord(offset, payload), MAX_POLL_RECORD_COUNT);
    }
    while (!received.isEmpty()) {
      if (received.element().producerEpoch() == matcherEpoch) {
        handler.accept(received.element().report());
        received.remove();
      } else if (!pollEpochCheck(received.element().producerEpoch())) {
        return;
      }
    }
  }

  /** Returns false while reports may be missing. Silence means no trade only while this is true. */
  public boolean isConnected() {
    boolean waitsForEpochCheck =
        !received.isEmpty() && received.element().producerEpoch() != matcherEpoch;
    return !waitsForEpochCheck && reader.getState() != StreamReader.State.DISCONNECTED;
  }

  /** Returns the position from which a later instance gets the reports that this one has not. */
  public ReaderPosition getPosition() {
    ReaderPosition next = reader.getPosition();
    return received.isEmpty() ? next : next.withOffset(received.element().offset());
  }

  /** Waits until each queued request has a first result. */
  @Override
  public void close() {
    producer.close();
    reader.close();
  }

  private void addRecord(long offset, ByteBuffer payload) {
    if (MessageCodec.decodeMessage(payload).orElse(null) instanceof ExecutionReport report) {
      received.add(new Received(offset, reader.getCurrentProducerEpoch(), report));
    }
  }

  /** Returns false until the cluster has said whose epoch this is. */
  private boolean pollEpochCheck(long producerEpoch) {
    if (epochCheck == null || Matcher.isUnavailable(epochCheck)) {
      epochCheck = client.isEpochOfProducerAsync(streamName, Matcher.PRODUCER_NAME, producerEpoch);
    }
    if (!epochCheck.isDone() || Matcher.isUnavailable(epochCheck)) {
      return false;
    }
    // A check that has failed is reported once, and the next poll repeats it.
    CompletableFuture<Boolean> completedCheck = epochCheck;
    epochCheck = null;
    if (completedCheck.join()) {
      matcherEpoch = producerEpoch;
    } else {
      received.removeIf(forged -> forged.producerEpoch() == producerEpoch);
    }
    return true;
  }
}
