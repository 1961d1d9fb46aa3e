package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.EntryMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Identity;
import io.orderbus.transport.LinkMeter;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one connection's frames back to back into direct buffers, until they are written to the
 * socket. It reuses the last buffers that it wrote, which are probably still in the CPU cache.
 */
final class FrameWriter {
  private static final int MIN_BUFFER_BYTES = 1 << 10;

  /** A buffer of this size takes no further frame, which bounds the copying as buffers grow. */
  private static final int FULL_BUFFER_BYTES = 128 << 10;

  private static final int MAX_EXPECTED_BYTES = 256 << 10;
  private static final int MAX_CLOSE_REASON_LENGTH = 1024;

  /** One for each write in flight, and one to encode into. */
  private static final int MAX_SPARE_BUFFERS = 3;

  private static final Entry EMPTY_ENTRY = new Entry(Unpooled.EMPTY_BUFFER);

  private final ByteBufAllocator allocator;
  private final Deque<ByteBuf> buffers = new ArrayDeque<>(2);
  private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>(MAX_SPARE_BUFFERS);
  private int queuedBytes;
  private boolean hasSharedEntry;

  FrameWriter(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  int getQueuedBytes() {
    return queuedBytes;
  }

  void addHandshake(WireVersions versions, Identity identity) {
    ByteBuf output = getOutput();
    WireFormat.writePreamble(output, versions);
    queuedBytes += WireFormat.PREAMBLE_BYTES;
    int start = beginFrame(output, WireFormat.HELLO);
    WireFormat.IDENTITY_CODEC.encode(identity, output);
    finishFrame(output, start);
  }

  /** Adds nothing and returns false if the frame would exceed {@code maxFrameBytes}. */
  boolean addMessage(Codec<Message> codec, Message message, int maxFrameBytes) {
    ByteBuf output = getOutput();
    int start = beginFrame(output, WireFormat.MESSAGE);
    boolean added = false;
    try {
      codec.encode(message, output);
      added = output.writerIndex() - start <= maxFrameBytes;
    } finally {
      if (added) {
        finishFrame(output, start);
      } else {
        output.writerIndex(start);
      }
    }
    return added;
  }

  /** Like {@link #addMessage}, but retains the message's entry, which must be shared. */
  boolean addSharedEntry(Codec<Message> codec, EntryMessage message, int maxFrameBytes) {
    int length = message.entry().getLength();
    ByteBuf output = getOutput();
    int start = output.writerIndex();
    if (!addMessage(codec, message.withEntry(EMPTY_ENTRY), maxFrameBytes - length)) {
      return false;
    }
    output.setInt(start, output.getInt(start) + length);
    output.setInt(output.writerIndex() - Integer.BYTES, length);
    buffers.addLast(message.entry().bytes().retainedSlice());
    queuedBytes += length;
    hasSharedEntry = true;
    return true;
  }

  void addKeepalive(boolean standby, LinkMeter.@Nullable Report report) {
    ByteBuf output = getOutput();
    int start = beginFrame(output, standby ? WireFormat.STANDBY : WireFormat.KEEPALIVE);
    if (report != null) {
      WireFormat.writeReport(output, report);
    }
    finishFrame(output, start);
  }

  void addFrame(int type, byte[] body) {
    ByteBuf output = getOutput();
    int start = beginFrame(output, type);
    finishFrame(output.writeBytes(body), start);
  }

  void addClose(String reason) {
    ByteBuf output = getOutput();
    int start = beginFrame(output, WireFormat.CLOSE);
    ByteBufUtil.writeUtf8(output, reason, 0, Math.min(reason.length(), MAX_CLOSE_REASON_LENGTH));
    finishFrame(output, start);
  }

  /** Passes all queued frames, at least one, to {@code channel} for one gathering write. */
  ChannelFuture writeTo(Channel channel) {
    queuedBytes = 0;
    while (!hasSharedEntry && buffers.size() > 1) {
      channel.write(buffers.removeFirst());
    }
    if (spareBuffers.size() == MAX_SPARE_BUFFERS) {
      spareBuffers.removeFirst().release();
    }
    spareBuffers.addLast(buffers.getFirst().retain());
    // TLS would allocate an output buffer for each write, however small.
    ByteBuf frames =
        hasSharedEntry
            ? allocator.compositeDirectBuffer(buffers.size()).addComponents(true, buffers)
            : buffers.getFirst();
    buffers.clear();
    hasSharedEntry = false;
    return channel.writeAndFlush(frames);
  }

  void releaseSpareBuffers() {
    while (!spareBuffers.isEmpty()) {
      spareBuffers.removeFirst().release();
    }
  }

  void release() {
    releaseSpareBuffers();
    while (!buffers.isEmpty()) {
      buffers.removeFirst().release();
    }
    queuedBytes = 0;
    hasSharedEntry = false;
  }

  private ByteBuf getOutput() {
    ByteBuf output = buffers.peekLast();
    if (output != null && output.isReadOnly()) {
      // The next frame probably has a shared entry too.
      output = allocateBufferAfter(null);
      buffers.addLast(output);
    } else if (output == null || output.writerIndex() >= FULL_BUFFER_BYTES) {
      // The channel releases its reference once the socket has taken all bytes.
      if (!spareBuffers.isEmpty() && spareBuffers.getFirst().refCnt() == 1) {
        output = spareBuffers.removeFirst().clear();
      } else {
        output = allocateBufferAfter(output == null ? spareBuffers.peekLast() : output);
      }
      buffers.addLast(output);
    }
    return output;
  }

  /** Expects as many bytes as {@code previous} took, because a buffer that grows is copied. */
  private ByteBuf allocateBufferAfter(@Nullable ByteBuf previous) {
    int expectedBytes = previous == null ? 0 : Math.min(previous.writerIndex(), MAX_EXPECTED_BYTES);
    return allocator.directBuffer(
        Math.max(MIN_BUFFER_BYTES, 2 * Integer.highestOneBit(expectedBytes)));
  }

  private static int beginFrame(ByteBuf output, int type) {
    int start = output.writerIndex();
    output.writeInt(0).writeByte(type);
    return start;
  }

  private void finishFrame(ByteBuf output, int start) {
    int length = output.writerIndex() - start;
    output.setInt(start, length);
    queuedBytes += length;
  }
}
