package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Sends numbered messages of many sizes as fast as it can, and checks those that it receives. Two
 * of three have a shared entry.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
class SequenceHandler extends RecordingHandler {
  private final boolean sends;
  volatile long sentCount;
  volatile long receivedCount;
  volatile long receivedBytes;

  SequenceHandler(boolean sends) {
    this.sends = sends;
  }

  /** Returns a handler that sends one message each millisecond instead. */
  static SequenceHandler createPaced(EventLoop eventLoop) {
    return new SequenceHandler(false) {
      @Override
      public void handleOpen(Connection connection) {
        eventLoop.scheduleRepeating(1_000_000, () -> sendMessage(connection));
      }
    };
  }

  @Override
  public void handleOpen(Connection connection) {
    handleWritable(connection);
  }

  @Override
  public void handleWritable(Connection connection) {
    while (sends && connection.isWritable()) {
      sendMessage(connection);
    }
  }

  final void sendMessage(Connection connection) {
    int length = getMessageBytes(sentCount);
    ByteBuf body = Unpooled.directBuffer(length).writeZero(length).setLong(0, sentCount++);
    connection.send(
        sentCount % 3 == 0
            ? new ClientMessage.Append(body)
            : new ClientMessage.Deliver(0, new Entry(body.asReadOnly())));
    body.release();
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    ByteBuf body =
        message instanceof ClientMessage.Deliver deliver
            ? deliver.entry().bytes()
            : ((ClientMessage.Append) message).batches();
    assertThat(body.readableBytes()).isEqualTo(getMessageBytes(receivedCount));
    assertThat(body.getLong(body.readerIndex())).isEqualTo(receivedCount++);
    receivedBytes += body.readableBytes();
  }

  /** Fails as soon as a connection has closed. */
  static void waitUntil(BooleanSupplier condition, SequenceHandler... handlers)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TestRuntime.LONG_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(handlers).allSatisfy(handler -> assertThat(handler.events).isEmpty());
      assertThat(deadlineNanos - System.nanoTime()).as("remaining nanoseconds").isPositive();
      TimeUnit.MILLISECONDS.sleep(5);
    }
  }

  /** Waits until each end has received what the other has sent so far. */
  static void waitForDelivery(SequenceHandler dialer, SequenceHandler acceptor)
      throws InterruptedException {
    long dialerCount = dialer.sentCount;
    long acceptorCount = acceptor.sentCount;
    waitUntil(
        () -> acceptor.receivedCount >= dialerCount && dialer.receivedCount >= acceptorCount,
        dialer,
        acceptor);
  }

  private static int getMessageBytes(long sequence) {
    return Long.BYTES + (int) (sequence * 7919 % 40_000);
  }
}
