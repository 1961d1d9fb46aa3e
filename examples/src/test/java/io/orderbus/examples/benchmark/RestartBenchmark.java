package io.orderbus.examples.benchmark;

import io.orderbus.client.AppendListener;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.RejectReason;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.examples.Gateway;
import io.orderbus.examples.Matcher;
import io.orderbus.examples.Message.CancelOrder;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.ReportType;
import io.orderbus.examples.Message.Request;
import io.orderbus.examples.Message.Side;
import io.orderbus.examples.MessageCodec;
import io.orderbus.examples.OrderBook;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Fills a stream through a gateway and a matcher process, and then repeatedly kills that process
 * and times a new one from its launch to its first report. Arguments: BOOTSTRAP RECORD_COUNT.
 */
public final class RestartBenchmark implements AppendListener {
  private static final String STREAM = "restart";
  private static final int GATEWAY_ID = 1;
  private static final int MAX_UNANSWERED_REQUEST_COUNT = 30_000;
  private static final int RESTART_COUNT = 5;
  private static final int RECORDS_BETWEEN_RESTARTS = 1_190_000;

  /** Each order is canceled this many orders later, which bounds the book. */
  private static final int ORDER_LIFETIME_ORDER_COUNT = 500_000;

  private final OrderbusClient client;
  private final Gateway gateway;
  private final SplittableRandom random = new SplittableRandom();
  private long requestCount;
  private long answerCount;

  private RestartBenchmark(OrderbusClient client) {
    this.client = client;
    client.getAdmin().createStream(STREAM);
    gateway =
        Gateway.openAsync(client, STREAM, GATEWAY_ID, ReaderOptions.fromOffset(0), this).join();
  }

  public static void main(String[] arguments) throws Exception {
    try (OrderbusClient client = OrderbusClient.builder().bootstrap(arguments[0]).build()) {
      if (arguments[1].equals("matcher")) {
        Matcher.openAsync(client, STREAM).join().run();
      } else {
        new RestartBenchmark(client).measureRestarts(arguments[0], Long.parseLong(arguments[1]));
      }
    }
  }

  @Override
  public void handleCommitted(long correlationId, long offset) {}

  @Override
  public void handleRejected(long correlationId, RejectReason reason) {
    System.out.println("a request was rejected: " + reason);
  }

  @Override
  public void handleUnknown(long correlationId, WriteId writeId) {}

  private void measureRestarts(String bootstrap, long recordCount) throws Exception {
    var launcher =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                RestartBenchmark.class.getName(),
                bootstrap,
                "matcher")
            .inheritIO();
    Process matcher = launcher.start();
    try {
      for (long restartIndex = 0; restartIndex < RESTART_COUNT; restartIndex++) {
        while (gateway.getPosition().offset()
            < recordCount + restartIndex * RECORDS_BETWEEN_RESTARTS) {
          submitRequests(MAX_UNANSWERED_REQUEST_COUNT);
          gateway.pollReports(this::countAnswer);
        }
        waitForAnswers();
        matcher.destroyForcibly().waitFor();
        submitRequests(1);
        SnapshotInfo snapshot = client.getSnapshotStore().listSnapshots(STREAM).getFirst();
        long startNanos = System.nanoTime();
        matcher = launcher.start();
        waitForAnswers();
        System.out.printf(
            "restart: %.2f s, end_offset=%d, replayed=%d, snapshot_bytes=%d%n",
            (System.nanoTime() - startNanos) / 1e9,
            gateway.getPosition().offset(),
            gateway.getPosition().offset() - snapshot.offset(),
            snapshot.sizeBytes());
      }
    } finally {
      matcher.destroyForcibly();
    }
    verifyReports();
  }

  private void submitRequests(int maxUnansweredCount) {
    while (requestCount - answerCount < maxUnansweredCount) {
      long orderId = requestCount / 2;
      Request request =
          requestCount % 2 == 0
              ? new NewOrder(
                  GATEWAY_ID,
                  orderId,
                  random.nextBoolean() ? Side.BUY : Side.SELL,
                  random.nextInt(9_900, 10_100),
                  random.nextInt(1, 50))
              : new CancelOrder(GATEWAY_ID, orderId - ORDER_LIFETIME_ORDER_COUNT);
      if (gateway.trySubmitRequest(request, requestCount)) {
        requestCount++;
      }
    }
  }

  private void waitForAnswers() {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (answerCount < requestCount) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError(
            "answerCount=%d is below requestCount=%d".formatted(answerCount, requestCount));
      }
      gateway.pollReports(this::countAnswer);
      LockSupport.parkNanos(100_000);
    }
  }

  /** Each request causes exactly one report that is not a trade. */
  private void countAnswer(ExecutionReport report) {
    answerCount += report.type() == ReportType.TRADED ? 0 : 1;
  }

  /** Requires that the stream's reports equal those of a replay from offset 0. */
  private void verifyReports() {
    long startNanos = System.nanoTime();
    long endOffset = client.getEndOffset(STREAM);
    OrderBook book = new OrderBook();
    Queue<ExecutionReport> expected = new ArrayDeque<>();
    RecordHandler handler =
        (offset, _, payload) -> {
          switch (MessageCodec.decodeMessage(payload).orElseThrow()) {
            case Request request -> book.applyRequest(offset, request, expected::add);
            case ExecutionReport report -> {
              if (!report.equals(expected.poll())) {
                throw new AssertionError("unexpected report at offset=" + offset);
              }
            }
          }
        };
    try (StreamReader reader = client.openReader(STREAM, 0)) {
      while (reader.getNextOffset() < endOffset) {
        reader.pollRecords(handler, 4096, Duration.ofSeconds(1));
      }
    }
    if (!expected.isEmpty()) {
      throw new AssertionError("the stream lacks %d reports".formatted(expected.size()));
    }
    System.out.printf(
        "replay from offset 0: %.1f s; each report is in the stream once%n",
        (System.nanoTime() - startNanos) / 1e9);
  }
}
