package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Passes connection events to the test's thread, in order. */
class RecordingHandler implements ConnectionHandler {
  record Opened(Connection connection) {}

  record Writable() {}

  record Closed(String reason, boolean timedOut) {}

  final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  @Override
  public void handleOpen(Connection connection) {
    events.add(new Opened(connection));
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    events.add(
        message instanceof ClientMessage.Append append
            ? new ClientMessage.Append(
                Unpooled.wrappedBuffer(ByteBufUtil.getBytes(append.batches())))
            : message);
  }

  @Override
  public void handleWritable(Connection connection) {
    events.add(new Writable());
  }

  @Override
  public void handleClose(Connection connection, String reason, boolean timedOut) {
    events.add(new Closed(reason, timedOut));
  }

  /** Waits for the next event, and checks that it has {@code expectedType}. */
  <T> T takeEvent(Class<T> expectedType) throws InterruptedException {
    Object event = events.poll(30, TimeUnit.SECONDS);
    assertThat(event).isInstanceOf(expectedType);
    return expectedType.cast(event);
  }

  Connection takeOpened() throws InterruptedException {
    return takeEvent(Opened.class).connection();
  }

  Closed takeClosed() throws InterruptedException {
    return takeEvent(Closed.class);
  }
}
