package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits one connection's input into the preamble and frames of {@link WireFormat}. A frame that
 * arrives in one read is handled in place; only a frame that spans reads is copied.
 */
final class FrameReader {
  /** Receives frames. */
  interface Handler {
    /**
     * Returns whether to continue with the next frame. The body is the readable bytes of {@code
     * body}, which is valid during the call.
     */
    boolean handleFrame(int type, ByteBuf body);
  }

  /** A larger frame's buffer grows with its input, so a length alone cannot claim much memory. */
  private static final int MAX_PREALLOCATED_BYTES = 512 << 10;

  private final ByteBufAllocator allocator;
  private final Consumer<WireVersions> onPreamble;
  private final Handler handler;
  private boolean preambleRead;
  private boolean helloRead;
  private int maxFrameBytes = Limits.MAX_FRAME_BYTES;

  /** The start of an incomplete preamble or frame. */
  private @Nullable ByteBuf partial;

  FrameReader(ByteBufAllocator allocator, Consumer<WireVersions> onPreamble, Handler handler) {
    this.onPreamble = onPreamble;
    this.allocator = allocator;
    this.handler = handler;
  }

  /**
   * Consumes {@code input}, unless the handler stops. Keeps no reference to it.
   *
   * @throws MalformedDataException if the preamble or a frame's length is invalid
   */
  void read(ByteBuf input) {
    boolean reading = true;
    while (reading && input.isReadable()) {
      if (partial == null && input.readableBytes() >= getRequiredBytes(input)) {
        reading = dispatch(input);
      } else {
        reading = accumulate(input);
      }
    }
  }

  /** Sets the limit of the frames after the {@code HELLO}. */
  void setMaxFrameBytes(int byteCount) {
    maxFrameBytes = byteCount;
  }

  /** Returns how much it holds of an incomplete frame. */
  int getPartialBytes() {
    return partial == null ? 0 : partial.readableBytes();
  }

  /** Returns the size of the buffer for that frame. */
  int getAllocatedBytes() {
    return partial == null ? 0 : partial.capacity();
  }

  void release() {
    if (partial != null) {
      partial.release();
      partial = null;
    }
  }

  private boolean accumulate(ByteBuf input) {
    if (partial == null) {
      partial = allocator.directBuffer(Math.min(getRequiredBytes(input), MAX_PREALLOCATED_BYTES));
    }
    ByteBuf frame = partial;
    int missingBytes = getRequiredBytes(frame) - frame.readableBytes();
    frame.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
    if (frame.readableBytes() < getRequiredBytes(frame)) {
      return true;
    }
    partial = null;
    try {
      return dispatch(frame);
    } finally {
      frame.release();
    }
  }

  /**
   * Returns the length of the next preamble or frame, or of its length field if that is partial.
   */
  private int getRequiredBytes(ByteBuf source) {
    if (!preambleRead) {
      return WireFormat.PREAMBLE_BYTES;
    }
    return source.readableBytes() < Integer.BYTES
        ? Integer.BYTES
        : WireFormat.checkFrameLength(
            source.getInt(source.readerIndex()),
            helloRead ? maxFrameBytes : WireFormat.MAX_HELLO_FRAME_BYTES);
  }

  private boolean dispatch(ByteBuf source) {
    if (!preambleRead) {
      onPreamble.accept(WireFormat.readPreamble(source));
      preambleRead = true;
      return true;
    }
    helloRead = true;
    int frameEndIndex = source.readerIndex() + source.readInt();
    int inputEndIndex = source.writerIndex();
    int referenceCount = source.refCnt();
    // A slice would be an allocation for each frame.
    boolean reading =
        handler.handleFrame(source.readUnsignedByte(), source.writerIndex(frameEndIndex));
    source.setIndex(frameEndIndex, inputEndIndex);
    if (source.refCnt() != referenceCount) {
      throw new InvariantViolationError(
          "a handler retained or released a received buffer, which the next read overwrites");
    }
    return reading;
  }
}
