package io.orderbus.archive.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * One request and its response, on a connection of a {@link DirectHttpClient}. Everything except
 * the constructor and {@link #getResult} runs on the connection's thread.
 */
final class DirectExchange extends SimpleChannelInboundHandler<FullHttpResponse> {
  /** Bounds the ciphertext in memory, and the interval between two reports of progress. */
  private static final int WRITE_BYTES = 256 << 10;

  private final SdkHttpRequest request;
  private final ByteBuf content;
  private final Runnable onProgress;
  private final Consumer<Channel> onReusable;
  private final CompletableFuture<WriteResponse> result = new CompletableFuture<>();
  private final ByteBuffer[] chunks;
  private int chunkIndex;
  private boolean isRequestSent;

  /** Retains {@code content} until its last write has ended, which can be after the result. */
  DirectExchange(
      SdkHttpRequest request, ByteBuf content, Runnable onProgress, Consumer<Channel> onReusable) {
    this.request = request;
    this.content = content.retain();
    this.onProgress = onProgress;
    this.onReusable = onReusable;
    // Netty would copy all of a composite buffer that has one heap component, such as the header.
    this.chunks = content.nioBuffers();
  }

  CompletableFuture<WriteResponse> getResult() {
    return result;
  }

  void sendRequest(Channel channel) {
    try {
      var head =
          new DefaultHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.valueOf(request.method().name()),
              request.encodedPath());
      request.forEachHeader(head.headers()::add);
      channel.pipeline().addLast(this);
      channel.write(head);
    } catch (RuntimeException e) {
      content.release();
      failExchange(channel, e);
      return;
    }
    writeChunks(channel);
  }

  private void writeChunks(Channel channel) {
    for (int byteCount = 0; byteCount < WRITE_BYTES && chunkIndex < chunks.length; ) {
      ByteBuffer chunk = chunks[chunkIndex];
      int length = Math.min(chunk.remaining(), WRITE_BYTES);
      channel.write(Unpooled.wrappedBuffer(chunk.slice(chunk.position(), length)));
      byteCount += length;
      chunkIndex += chunk.position(chunk.position() + length).hasRemaining() ? 0 : 1;
    }
    boolean isLast = chunkIndex == chunks.length;
    // Writes end in order, so this one stands for the chunks before it.
    ChannelFuture write =
        channel.writeAndFlush(isLast ? LastHttpContent.EMPTY_LAST_CONTENT : Unpooled.EMPTY_BUFFER);
    write.addListener(
        _ -> {
          onProgress.run();
          if (write.isSuccess() && !isLast) {
            // The other connections get a turn, and the server's early refusal is read.
            channel.eventLoop().execute(() -> writeChunks(channel));
            return;
          }
          content.release();
          isRequestSent = write.isSuccess();
          // While the connection is open, its input can still have the response.
          if (!isRequestSent && !channel.isActive()) {
            failExchange(channel, write.cause());
          }
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (response.decoderResult().isFailure()) {
      failExchange(context.channel(), response.decoderResult().cause());
    } else if (response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      SdkHttpResponse.Builder head = SdkHttpResponse.builder().statusCode(response.status().code());
      response.headers().forEach(header -> head.appendHeader(header.getKey(), header.getValue()));
      var completed =
          new WriteResponse(head.build(), response.content().toString(StandardCharsets.UTF_8));
      context.pipeline().remove(this);
      // A caller that has given up may still close the connection.
      boolean isAwaited = result.complete(completed);
      if (isAwaited && isRequestSent && HttpUtil.isKeepAlive(response)) {
        onReusable.accept(context.channel());
      } else {
        context.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failExchange(context.channel(), new EOFException("the server closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failExchange(context.channel(), cause);
  }

  private void failExchange(Channel channel, Throwable cause) {
    result.completeExceptionally(cause);
    channel.close();
  }
}
