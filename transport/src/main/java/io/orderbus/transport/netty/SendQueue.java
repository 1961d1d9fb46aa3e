package io.orderbus.transport.netty;

import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.message.EntryMessage;
import io.orderbus.protocol.message.Message;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The output of one connection, from its encoding until the kernel has accepted it: when it is
 * written, and whether a sender must wait. Confined to the event loop.
 */
final class SendQueue {
  /** About one TCP super-packet. This much is written at once, while it is in the CPU cache. */
  private static final int FULL_WRITE_BYTES = 60 << 10;

  /** Replaces the high watermark while the server is short of memory for this peer. */
  private static final int REDUCED_WATERMARK_BYTES = 64 << 10;

  private final NettyEventLoop eventLoop;
  private final FrameWriter writer;
  private final Runnable onWritable;
  private final Runnable onWriteEnd;
  private final BooleanSupplier isMemoryShort;
  private final Runnable flushTask = this::flush;
  private @Nullable NettySocket socket;
  private boolean flushRequested;
  private boolean writableEventPending;
  private boolean hasSentSinceTick;
  private int ticksSinceWrite;

  /** Set while the next write must end the TLS session. Runs after that write. */
  private @Nullable Runnable onSessionEnd;

  /** Whether that write is in flight. Later frames belong to the next session. */
  private boolean sessionEnding;

  /** The size of the writes that the kernel has not fully accepted. */
  private int inFlightBytes;

  /** Written in this iteration. It counts as queued, so that a bulk sender yields the loop. */
  private long iterationBytes;

  /**
   * @param onWritable runs when {@link #isWritable} is true again after it was false
   * @param onWriteEnd runs when {@link #getQueuedBytes} has decreased
   */
  SendQueue(
      NettyEventLoop eventLoop,
      Runnable onWritable,
      Runnable onWriteEnd,
      BooleanSupplier isMemoryShort) {
    this.onWriteEnd = onWriteEnd;
    this.isMemoryShort = isMemoryShort;
    this.eventLoop = eventLoop;
    this.writer = new FrameWriter(eventLoop.getAllocator());
    this.onWritable = onWritable;
  }

  void attach(NettySocket newSocket) {
    socket = newSocket;
  }

  int getQueuedBytes() {
    return inFlightBytes + writer.getQueuedBytes();
  }

  boolean isWritable() {
    long byteCount = Math.max(inFlightBytes, iterationBytes) + writer.getQueuedBytes();
    if (byteCount > REDUCED_WATERMARK_BYTES && isMemoryShort.getAsBoolean()) {
      // Another connection can have lowered the watermark, without a message on this one.
      writableEventPending = true;
      return false;
    }
    return byteCount <= eventLoop.getSocketLimits().highWatermarkBytes();
  }

  /** Adds nothing and returns false if the frame would exceed {@code maxFrameBytes}. */
  boolean addMessage(Codec<Message> codec, Message message, int maxFrameBytes) {
    if (!encodeMessage(codec, message, maxFrameBytes)) {
      return false;
    }
    hasSentSinceTick = true;
    if (writer.getQueuedBytes() >= FULL_WRITE_BYTES) {
      writeFrames();
    }
    if (!isWritable()) {
      writableEventPending = true;
    }
    requestFlush();
    return true;
  }

  void addControlFrame(Consumer<FrameWriter> encoder) {
    encoder.accept(writer);
    requestFlush();
  }

  /** Adds the last frame. The current TLS session stays, unless its end is already written. */
  void addClose(String reason) {
    onSessionEnd = null;
    addControlFrame(output -> output.addClose(reason));
  }

  /** Ends the next write with {@code SESSION_END}, and runs {@code onWritten} after it. */
  void endSession(Runnable onWritten) {
    onSessionEnd = onWritten;
    requestFlush();
  }

  /** Returns for how many ticks nothing has been written, or 0 if output is queued. */
  int countIdleTick() {
    if (!hasSentSinceTick) {
      writer.releaseSpareBuffers();
    }
    hasSentSinceTick = false;
    ticksSinceWrite++;
    return getQueuedBytes() == 0 ? ticksSinceWrite : 0;
  }

  /** Writes the queued frames at the end of this iteration. */
  void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      eventLoop.deferFlush(flushTask);
    }
  }

  void flush() {
    flushRequested = false;
    writeFrames();
    iterationBytes = 0;
    requestWritableEvent();
  }

  /** Drops the frames that are not in flight. */
  void release() {
    onSessionEnd = null;
    writer.release();
  }

  /** For its own sockets, the loop's copy is cheap, and brings the entry into its CPU cache. */
  private boolean encodeMessage(Codec<Message> codec, Message message, int maxFrameBytes) {
    if (socket != null
        && !socket.getThread().inEventLoop()
        && message instanceof EntryMessage entryMessage
        && entryMessage.entry().isShared()) {
      return writer.addSharedEntry(codec, entryMessage, maxFrameBytes);
    }
    return writer.addMessage(codec, message, maxFrameBytes);
  }

  private void writeFrames() {
    if (socket == null || !socket.canWrite() || sessionEnding || !hasOutput()) {
      return;
    }
    Runnable onWritten = onSessionEnd;
    if (onWritten != null) {
      onSessionEnd = null;
      sessionEnding = true;
      writer.addFrame(WireFormat.SESSION_END, new byte[0]);
    }
    int byteCount = writer.getQueuedBytes();
    ticksSinceWrite = 0;
    inFlightBytes += byteCount;
    iterationBytes += byteCount;
    NettySocket destination = socket;
    destination.write(writer, () -> finishWrite(destination, byteCount, onWritten));
  }

  private void finishWrite(NettySocket destination, int byteCount, @Nullable Runnable onWritten) {
    if (onWritten != null) {
      if (!destination.isClosed() && destination.getChannel().isActive()) {
        onWritten.run();
      }
      sessionEnding = false;
    }
    inFlightBytes -= byteCount;
    onWriteEnd.run();
    if (hasOutput()) {
      requestFlush();
    }
    requestWritableEvent();
  }

  private boolean hasOutput() {
    return writer.getQueuedBytes() > 0 || onSessionEnd != null;
  }

  private void requestWritableEvent() {
    if (writableEventPending) {
      // In the next iteration, so that a bulk sender with a fast peer does not starve input.
      eventLoop.execute(this::reportWritable);
    }
  }

  private void reportWritable() {
    if (writableEventPending && isWritable()) {
      writableEventPending = false;
      onWritable.run();
    }
  }
}
