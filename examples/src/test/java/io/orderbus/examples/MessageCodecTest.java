package io.orderbus.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.examples.Message.CancelOrder;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.ReportType;
import io.orderbus.examples.Message.Side;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static ByteBuffer parseHex(String hex) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(hex.replace(" ", "")));
  }

  private static void assertEncoding(Message message, String hex) {
    ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);
    assertThat(MessageCodec.encodeMessage(message, buffer)).isEqualTo(parseHex(hex));
    assertThat(MessageCodec.decodeMessage(parseHex(hex))).contains(message);
  }

  @Test
  void encodesAndDecodesVersion1() {
    assertEncoding(
        new NewOrder(2, 3, Side.SELL, 4, 5),
        "01 4e 00000002 0000000000000003 01 0000000000000004 00000005");
    assertEncoding(new CancelOrder(2, 3), "01 43 00000002 0000000000000003");
    assertEncoding(
        new ExecutionReport(2, 3, ReportType.CANCEL_REJECTED, 5, 6, 7, 8),
        "01 45 00000002 0000000000000003 04 0000000000000005 0000000000000006 00000007 00000008");
  }

  @Test
  void returnsEmptyForMalformedRecords() {
    String[] records = {
      "",
      "02 43 00000002 0000000000000003", // Version.
      "01 58 00000002 0000000000000003", // Type.
      "01 43 00000002 00000000000003", // Truncated.
      "01 43 00000002 0000000000000003 00", // Trailing byte.
      "01 4e 00000002 0000000000000003 ff 0000000000000004 00000005" // Side.
    };
    for (String hex : records) {
      assertThat(MessageCodec.decodeMessage(parseHex(hex))).as(hex).isEmpty();
    }
  }
}
