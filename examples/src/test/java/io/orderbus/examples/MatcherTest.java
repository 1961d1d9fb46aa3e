package io.orderbus.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.Side;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MatcherTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final OrderBook referenceBook = new OrderBook();
  private final List<ExecutionReport> expected = new ArrayList<>();

  private void addOrders(InMemoryStream stream, int orderCount) {
    for (int index = 0; index < orderCount; index++) {
      long offset = stream.getRecordCount();
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      NewOrder order =
          new NewOrder(1, offset, side, random.nextInt(95, 105), random.nextInt(1, 50));
      stream.addRecord(
          MessageCodec.encodeMessage(order, ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES)));
      referenceBook.applyRequest(offset, order, expected::add);
    }
  }

  private void runMatcherAndAssertReports(InMemoryStream stream) {
    new Matcher(stream.createClient(), "orders").run();
    assertThat(stream.readReports()).isNotEmpty().isEqualTo(expected);
  }

  @Test
  void continuesAtCursorWithRebuiltBookAfterRestart() {
    InMemoryStream stream = new InMemoryStream(_ -> false);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      addOrders(stream, 1000);
      runMatcherAndAssertReports(stream);
    }
  }

  @Test
  void appendsEachReportOnceDespiteRejectedBatches() {
    InMemoryStream stream = new InMemoryStream(batchIndex -> batchIndex % 3 == 0);
    addOrders(stream, 5000);
    runMatcherAndAssertReports(stream);
  }

  @Test
  void skipsMalformedRecord() {
    InMemoryStream stream = new InMemoryStream(_ -> false);
    stream.addRecord(ByteBuffer.wrap(new byte[] {1, 'N'}));
    addOrders(stream, 10);
    runMatcherAndAssertReports(stream);
  }
}
