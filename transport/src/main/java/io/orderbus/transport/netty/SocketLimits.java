package io.orderbus.transport.netty;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.util.internal.PlatformDependent;
import io.orderbus.transport.Connection;

/**
 * How much a connection queues, in this process and in the kernel.
 *
 * @param sendBufferBytes 0 leaves both of the socket's buffers to the kernel, which adapts them
 * @param clientBufferBytes the unsent output and incomplete input of all clients together
 */
record SocketLimits(
    int highWatermarkBytes, int sendBufferBytes, int receiveBufferBytes, long clientBufferBytes) {
  static final SocketLimits DEFAULT =
      new SocketLimits(
          Connection.HIGH_WATERMARK_BYTES,
          0,
          0,
          Math.max(Connection.MAX_QUEUED_BYTES, PlatformDependent.maxDirectMemory() / 8));

  static final SocketLimits SMALL =
      new SocketLimits(256 << 10, 32 << 10, 128 << 10, Connection.MAX_QUEUED_BYTES);

  void configureChannel(ChannelConfig config) {
    if (sendBufferBytes > 0) {
      config.setOption(ChannelOption.SO_SNDBUF, sendBufferBytes);
      config.setOption(ChannelOption.SO_RCVBUF, receiveBufferBytes);
    }
  }
}
