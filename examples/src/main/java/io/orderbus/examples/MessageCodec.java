package io.orderbus.examples;

import io.orderbus.examples.Message.CancelOrder;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.ReportType;
import io.orderbus.examples.Message.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The big-endian binary format of a {@link Message}. Stateless.
 *
 * <pre>
 * header           version:1 type:1 gatewayId:4 orderId:8
 * NewOrder         header side:1 price:8 quantity:4                                 27 bytes
 * CancelOrder      header                                                           14 bytes
 * ExecutionReport  header type:1 requestOffset:8 price:8 quantity:4 leavesQuantity:4  39 bytes
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // MessageCodecTest fixes the bytes.
public final class MessageCodec {
  public static final int MAX_MESSAGE_BYTES = 39;

  private static final byte VERSION = 1;
  private static final byte NEW_ORDER = 'N';
  private static final byte CANCEL_ORDER = 'C';
  private static final byte EXECUTION_REPORT = 'E';
  private static final Side[] SIDES = Side.values();
  private static final ReportType[] REPORT_TYPES = ReportType.values();

  private MessageCodec() {}

  /** Overwrites {@code buffer} with {@code message}, and returns it ready for reading. */
  public static ByteBuffer encodeMessage(Message message, ByteBuffer buffer) {
    buffer.clear().put(VERSION);
    switch (message) {
      case NewOrder order ->
          buffer
              .put(NEW_ORDER)
              .putInt(order.gatewayId())
              .putLong(order.orderId())
              .put((byte) order.side().ordinal())
              .putLong(order.price())
              .putInt(order.quantity());
      case CancelOrder cancel ->
          buffer.put(CANCEL_ORDER).putInt(cancel.gatewayId()).putLong(cancel.orderId());
      case ExecutionReport report ->
          buffer
              .put(EXECUTION_REPORT)
              .putInt(report.gatewayId())
              .putLong(report.orderId())
              .put((byte) report.type().ordinal())
              .putLong(report.requestOffset())
              .putLong(report.price())
              .putInt(report.quantity())
              .putInt(report.leavesQuantity());
    }
    return buffer.flip();
  }

  /**
   * Consumes {@code payload}, and returns empty if it is not a message of this version. A record
   * stays in the stream forever, so a reader that failed on a malformed one could never restart.
   */
  public static Optional<Message> decodeMessage(ByteBuffer payload) {
    try {
      if (payload.get() != VERSION) {
        return Optional.empty();
      }
      byte type = payload.get();
      int gatewayId = payload.getInt();
      long orderId = payload.getLong();
      Message message =
          switch (type) {
            case NEW_ORDER ->
                new NewOrder(
                    gatewayId, orderId, SIDES[payload.get()], payload.getLong(), payload.getInt());
            case CANCEL_ORDER -> new CancelOrder(gatewayId, orderId);
            case EXECUTION_REPORT ->
                new ExecutionReport(
                    gatewayId,
                    orderId,
                    REPORT_TYPES[payload.get()],
                    payload.getLong(),
                    payload.getLong(),
                    payload.getInt(),
                    payload.getInt());
            default -> null;
          };
      return payload.hasRemaining() ? Optional.empty() : Optional.ofNullable(message);
    } catch (BufferUnderflowException | ArrayIndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  /** Writes {@code message} after a one-byte length. */
  static void writeMessage(Message message, DataOutput output) throws IOException {
    byte[] encoded = new byte[MAX_MESSAGE_BYTES];
    int length = encodeMessage(message, ByteBuffer.wrap(encoded)).remaining();
    output.writeByte(length);
    output.write(encoded, 0, length);
  }

  /** Reads a message that {@link #writeMessage} wrote. */
  static Message readMessage(DataInput input) throws IOException {
    byte[] encoded = new byte[input.readUnsignedByte()];
    input.readFully(encoded);
    return decodeMessage(ByteBuffer.wrap(encoded))
        .orElseThrow(() -> new IOException("malformed message of length=" + encoded.length));
  }
}
