package io.orderbus.transport.netty;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.orderbus.transport.Connection;

/**
 * How much a connection queues, in this process and in the kernel.
 *
 * @param sendBufferBytes 0 leaves both of the socket's buffers to the kernel, which adapts them
 */
record SocketLimits(int highWatermarkBytes, int sendBufferBytes, int receiveBufferBytes) {
  static final SocketLimits DEFAULT = new SocketLimits(Connection.HIGH_WATERMARK_BYTES, 0, 0);

  static final SocketLimits SMALL = new SocketLimits(256 << 10, 32 << 10, 128 << 10);

  void configureChannel(ChannelConfig config) {
    if (sendBufferBytes > 0) {
      config.setOption(ChannelOption.SO_SNDBUF, sendBufferBytes);
      config.setOption(ChannelOption.SO_RCVBUF, receiveBufferBytes);
    }
  }
}
