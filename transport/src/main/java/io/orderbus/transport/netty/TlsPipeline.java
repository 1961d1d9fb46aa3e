package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS handlers of one socket. It counts the bytes of each session, and routes them while {@link
 * TlsRenewal} replaces a session. Confined to the socket's thread, except for {@link
 * #getSessionBytes}.
 *
 * <pre>
 * normally          socket, this, session
 * during a renewal  socket, this, session, tunnel, next session, plaintext router
 * </pre>
 */
final class TlsPipeline extends ChannelDuplexHandler {
  /** Called on the socket's thread. */
  interface Listener {
    /** The next session has produced {@code records} before the output has switched to it. */
    void handleHandshakeOutput(byte[] records);

    /** All later input is from the next session. */
    void handleInputSwitch();
  }

  private static final int RECORD_HEADER_BYTES = 5;

  private final Channel channel;
  private final long jdkUpdateBytes;
  private SslHandler session;
  private @Nullable Replacement replacement;
  private volatile long inputBytes;
  private volatile long outputBytes;
  private long inputBytesSinceUpdate;

  // The position in the current input record.
  private int headerIndex;
  private int recordLength;
  private int remainingBodyBytes;

  /** Appends itself and {@code session} to the pipeline of {@code channel}. */
  TlsPipeline(Channel channel, SslHandler session, long jdkUpdateBytes) {
    this.channel = channel;
    this.session = session;
    this.jdkUpdateBytes = jdkUpdateBytes;
    channel.pipeline().addLast(this, session);
  }

  /** Returns the bytes of the busier direction since it changed its session. Thread-safe. */
  long getSessionBytes() {
    return Math.max(inputBytes, outputBytes);
  }

  /** Starts the handshake of {@code next}, while the current session carries the traffic. */
  void addSession(SslHandler next, Listener listener) {
    Replacement added = new Replacement(next, listener);
    replacement = added;
    String sessionName = getContext(session).name();
    channel.pipeline().addAfter(sessionName, null, added.router);
    channel.pipeline().addAfter(sessionName, null, added.tunnel);
    channel.pipeline().addAfter(getContext(added.tunnel).name(), null, next);
  }

  void addHandshakeInput(byte[] records) {
    if (replacement != null) {
      getContext(replacement.tunnel).fireChannelRead(Unpooled.wrappedBuffer(records));
    }
  }

  /** Encrypts all later output with the next session. No write may be in flight. */
  void switchOutput() {
    Objects.requireNonNull(replacement).outputSwitched = true;
    outputBytes = 0;
    getContext(this).writeAndFlush(Unpooled.buffer(1).writeByte(WireFormat.SESSION_SEPARATOR));
  }

  /** Removes the previous session, after both directions have switched. */
  void removePreviousSession() {
    Replacement finished = Objects.requireNonNull(replacement);
    channel.pipeline().remove(session).remove(finished.tunnel).remove(finished.router);
    session = finished.next;
    replacement = null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    int separatorIndex = findSeparator(input);
    if (separatorIndex < 0) {
      forwardInput(context, input);
      return;
    }
    Replacement pending = Objects.requireNonNull(replacement);
    forwardInput(context, input.readRetainedSlice(separatorIndex - input.readerIndex()));
    pending.inputSwitched = true;
    inputBytes = 0;
    pending.listener.handleInputSwitch();
    channelRead(context, input.skipBytes(1));
  }

  @Override
  public void write(ChannelHandlerContext context, Object records, ChannelPromise promise) {
    if (replacement != null && replacement.outputSwitched) {
      // The previous session answers a key update, although it has ended.
      ReferenceCountUtil.release(records);
      promise.trySuccess();
    } else {
      writeRecords(context, records, promise);
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    // A session without input requests more, which would defeat the pause of SocketHandler.
    if (replacement == null || channel.config().isAutoRead()) {
      context.read();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the socket's thread writes.
  private void writeRecords(ChannelHandlerContext context, Object records, ChannelPromise promise) {
    outputBytes += ((ByteBuf) records).readableBytes();
    context.write(records, promise);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the socket's thread writes.
  private void forwardInput(ChannelHandlerContext context, ByteBuf input) {
    if (!input.isReadable() || !channel.isActive()) {
      input.release();
      return;
    }
    inputBytes += input.readableBytes();
    inputBytesSinceUpdate += input.readableBytes();
    if (replacement != null && replacement.inputSwitched) {
      getContext(replacement.tunnel).fireChannelRead(input);
    } else {
      context.fireChannelRead(input);
    }
    if (inputBytesSinceUpdate >= jdkUpdateBytes && replacement == null) {
      inputBytesSinceUpdate = 0;
      requestKeyUpdate();
    }
  }

  /** netty-tcnative answers a key update, but has no call that requests one. */
  private void requestKeyUpdate() {
    if (!(session.engine() instanceof ReferenceCountedOpenSslEngine)
        && session.handshakeFuture().isSuccess()) {
      try {
        session.engine().beginHandshake();
        channel.flush();
      } catch (SSLException e) {
        channel.pipeline().fireExceptionCaught(e);
      }
    }
  }

  /** Follows the records of {@code input} up to an expected separator. Returns its index, or -1. */
  private int findSeparator(ByteBuf input) {
    int index = input.readerIndex();
    while (index < input.writerIndex()) {
      if (remainingBodyBytes > 0) {
        int skippedBytes = Math.min(remainingBodyBytes, input.writerIndex() - index);
        remainingBodyBytes -= skippedBytes;
        index += skippedBytes;
        continue;
      }
      int headerByte = input.getUnsignedByte(index);
      if (headerIndex == 0
          && headerByte == WireFormat.SESSION_SEPARATOR
          && replacement != null
          && !replacement.inputSwitched) {
        return index;
      }
      index++;
      // The length is in the last two bytes of the header.
      recordLength = (recordLength << 8 | headerByte) & 0xFFFF;
      if (++headerIndex == RECORD_HEADER_BYTES) {
        headerIndex = 0;
        remainingBodyBytes = recordLength;
      }
    }
    return -1;
  }

  private ChannelHandlerContext getContext(ChannelHandler handler) {
    return channel.pipeline().context(handler);
  }

  /** The next session, and the handlers on both sides of it. */
  private final class Replacement {
    private final SslHandler next;
    private final Listener listener;
    private final Tunnel tunnel = new Tunnel();
    private final PlaintextRouter router = new PlaintextRouter();
    private boolean inputSwitched;
    private boolean outputSwitched;

    Replacement(SslHandler next, Listener listener) {
      this.next = next;
      this.listener = listener;
    }

    /** Takes the plaintext of the current session, and the records of the next one. */
    private final class Tunnel extends ChannelDuplexHandler {
      @Override
      public void channelRead(ChannelHandlerContext context, Object plaintext) {
        if (inputSwitched) {
          ReferenceCountUtil.release(plaintext);
        } else {
          getContext(router).fireChannelRead(plaintext);
        }
      }

      @Override
      public void write(ChannelHandlerContext context, Object records, ChannelPromise promise) {
        if (outputSwitched) {
          writeRecords(getContext(TlsPipeline.this), records, promise);
        } else {
          byte[] copy = ByteBufUtil.getBytes((ByteBuf) records);
          ReferenceCountUtil.release(records);
          promise.trySuccess();
          if (copy.length > 0) {
            listener.handleHandshakeOutput(copy);
          }
        }
      }

      @Override
      public void flush(ChannelHandlerContext context) {
        if (outputSwitched) {
          getContext(TlsPipeline.this).flush();
        }
      }
    }

    /** Takes the plaintext of the next session, and the frames that this end sends. */
    private final class PlaintextRouter extends ChannelDuplexHandler {
      @Override
      public void channelRead(ChannelHandlerContext context, Object plaintext) {
        if (inputSwitched) {
          context.fireChannelRead(plaintext);
        } else {
          ReferenceCountUtil.release(plaintext);
          context.fireExceptionCaught(
              new SSLException("the next TLS session has data before its separator"));
        }
      }

      @Override
      public void write(ChannelHandlerContext context, Object frames, ChannelPromise promise) {
        (outputSwitched ? context : getContext(tunnel)).write(frames, promise);
      }

      @Override
      public void flush(ChannelHandlerContext context) {
        (outputSwitched ? context : getContext(tunnel)).flush();
      }
    }
  }
}
