package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.netty.RecordingHandler.Closed;
import io.orderbus.transport.netty.RecordingHandler.Writable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionTest extends LoopbackTestBase {
  private static final int MEBIBYTE = 1 << 20;

  /** The frame header, the message's type id and the length of its buffer. */
  private static final int APPEND_OVERHEAD_BYTES = 10;

  @Test
  void deliversMessagesOfAllSizesInOrderAndThenHoldsNoBuffers() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    serverHandler.takeOpened();
    List<Message> messages = new ArrayList<>();
    new Random(1).ints(2_000, 0, 10_000).forEach(length -> messages.add(createAppend(length)));
    messages.add(1_000, createAppend(Limits.MAX_FRAME_BYTES - APPEND_OVERHEAD_BYTES));

    client.runOnLoop(() -> messages.forEach(connection::send));

    for (Message expected : messages) {
      assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(expected);
    }
    for (TestRuntime runtime : List.of(client, server)) {
      await()
          .until(
              () ->
                  runtime.getAllocatedBytes()
                      == (hasSocketThread ? 2L : 1L)
                          * SocketBuffers.BUFFER_COUNT
                          * SocketBuffers.CAPACITY_BYTES);
    }
  }

  @Test
  void writesOutputBehindUnconfirmedWriteWhenRuntimeCloses() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    serverHandler.takeOpened();

    client.pauseSocketThread(Duration.ofMillis(300));
    for (int count = 0; count < 5; count++) {
      client.runOnLoop(() -> connection.send(PING));
    }
    client.runtime.close();

    for (int count = 0; count < 5; count++) {
      assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
    }
  }

  @Test
  void deliversQueuedMessagesAndThenCloseReason() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    serverHandler.takeOpened();
    Message large = createAppend(12 * MEBIBYTE);

    client.runOnLoop(
        () -> {
          connection.send(large);
          connection.close("done");
          connection.send(PING);
          connection.close("done again");
          assertThat(clientHandler.events).isEmpty();
        });

    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(large);
    assertThat(serverHandler.takeClosed()).isEqualTo(new Closed("done", false));
    assertThat(clientHandler.takeClosed()).isEqualTo(new Closed("done", false));
    client.runtime.close();
    assertThat(clientHandler.events).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          01000001                   | frame length=16777217 is outside 5 to 16777216
          ffffffff                   | frame length=-1
          00000004                   | frame length=4
          00000005 09                | unexpected frame type=9
          00000005 00                | unexpected frame type=0
          00000006 01 ff             | unknown typeId=255
          00000007 01 13 00          | malformed Message
          0000000b 01 13 00000007 00 | 1 trailing bytes
          """)
  void closesOnlyTheConnectionWithMalformedFrame(String hex, String expectedReason)
      throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    Connection healthy = openConnection(address);
    serverHandler.takeOpened();

    try (RawPeer peer = RawPeer.connect(address)) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE + hex);
      assertThat(peer.readCloseReason()).contains(expectedReason);
    }

    serverHandler.takeOpened();
    assertThat(serverHandler.takeClosed().reason()).contains(expectedReason);
    client.runOnLoop(() -> healthy.send(PING));
    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
  }

  @Test
  void passesHandlerRejectionToPeerThatIsStillSending() throws Exception {
    RecordingHandler rejecting =
        new RecordingHandler() {
          @Override
          public void handleMessage(Connection connection, Message message) {
            super.handleMessage(connection, message);
            throw new MalformedDataException("checksum mismatch");
          }
        };
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, rejecting));
    Message message = createAppend(1_000);

    client.runOnLoop(() -> IntStream.range(0, 4_000).forEach(index -> connection.send(message)));

    assertThat(clientHandler.takeClosed()).isEqualTo(new Closed("checksum mismatch", false));
    rejecting.takeOpened();
    rejecting.takeEvent(Message.class);
    assertThat(rejecting.takeClosed().reason()).isEqualTo("checksum mismatch");
  }

  @Test
  void closesInsteadOfSendingOversizedMessage() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    serverHandler.takeOpened();

    client.runOnLoop(
        () -> connection.send(createAppend(Limits.MAX_FRAME_BYTES - APPEND_OVERHEAD_BYTES + 1)));

    Closed expected = new Closed("Append exceeds the frame limit of 16777216 bytes", false);
    assertThat(clientHandler.takeClosed()).isEqualTo(expected);
    assertThat(serverHandler.takeClosed()).isEqualTo(expected);
  }

  @Test
  void reportsPeerThatClosesWithinFrame() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE + "00001000 01 0f");
      serverHandler.takeOpened();
    }

    assertThat(serverHandler.takeClosed().timedOut()).isFalse();
  }

  @Test
  void becomesWritableOnlyAfterPeerReads() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);
      Connection connection = serverHandler.takeOpened();
      // The handshake counts toward the watermark until a socket thread has written it.
      peer.readFirstFrame(/* expectedType= */ 0);
      Message message = createAppend(MEBIBYTE - APPEND_OVERHEAD_BYTES);

      server.runOnLoop(
          () -> {
            for (int queuedMebibytes = 1; queuedMebibytes <= 64; queuedMebibytes++) {
              connection.send(message);
              assertThat(connection.isWritable()).isEqualTo(queuedMebibytes <= 4);
            }
          });
      assertThat(serverHandler.events.poll(100, TimeUnit.MILLISECONDS)).isNull();
      assertThat(peer.readBytes(64 * MEBIBYTE)).hasSize(64 * MEBIBYTE);

      serverHandler.takeEvent(Writable.class);
      assertThat(server.runtime.invokeAndWait(connection::isWritable)).isTrue();
    }
  }

  @Test
  void becomesUnwritableAfterShortBurstWithSmallBuffers() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    NettyRuntime.Options options = NettyRuntime.Options.DEFAULT.withSmallBuffers();
    try (NettyRuntime runtime = NettyRuntime.start("warm-up", options, client.fatalErrors::add)) {
      runtime.invokeAndWait(
          () ->
              runtime
                  .createNetwork(TestRuntime.CLIENT, LONG_TIMEOUT.toNanos())
                  .connect(address, clientHandler));
      Connection connection = clientHandler.takeOpened();

      boolean isWritable =
          runtime.invokeAndWait(
              () -> {
                connection.send(createAppend(MEBIBYTE / 2));
                return connection.isWritable();
              });

      assertThat(isWritable).isFalse();
      clientHandler.takeEvent(Writable.class);
    }
  }

  @Test
  void boundsInputOfBlockedLoopAndThenDeliversAllOfIt() throws Exception {
    openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    Connection connection = serverHandler.takeOpened();
    List<Message> messages = Collections.nCopies(512, createAppend(64 << 10));

    client.runOnLoop(
        () -> {
          server.runOnLoop(() -> messages.forEach(connection::send));
          await()
              .during(Duration.ofMillis(300))
              .until(() -> client.getAllocatedBytes() < 8 * MEBIBYTE);
        });

    for (Message expected : messages) {
      assertThat(clientHandler.takeEvent(Message.class)).isEqualTo(expected);
    }
  }

  @Test
  void writesAnswerToPrioritizedInputBeforeReadingOtherConnections() throws Exception {
    assumeTrue(driver == SocketDriver.EPOLL && !hasSocketThread);
    var outputBytesAtRead = new CompletableFuture<Long>();
    var serverLoop = (NettyEventLoop) server.eventLoop;
    var prioritizedHandler =
        new RecordingHandler() {
          @Override
          public void handleMessage(Connection connection, Message message) {
            connection.send(message);
          }
        };
    var otherHandler =
        new RecordingHandler() {
          @Override
          public void handleMessage(Connection connection, Message message) {
            outputBytesAtRead.complete(serverLoop.getOutputBytes());
          }
        };
    Connection other = openConnection(server.listen(LONG_TIMEOUT, otherHandler));
    Connection prioritized = openConnection(server.listen(LONG_TIMEOUT, prioritizedHandler));
    otherHandler.takeOpened();
    server.runOnLoop(prioritizedHandler.takeOpened()::prioritizeInput);
    int answerBytes = 8 << 10;

    // Both are ready at the server's next poll, and epoll reports the other one first.
    server.runOnLoop(
        () -> {
          client.runOnLoop(() -> other.send(PING));
          client.runOnLoop(() -> prioritized.send(createAppend(answerBytes)));
          var written = new CompletableFuture<Void>();
          client.runOnLoop(() -> client.eventLoop.schedule(0, () -> written.complete(null)));
          written.join();
        });

    assertThat(outputBytesAtRead.get()).isGreaterThan(answerBytes);
  }

  @Test
  void greetsTheNewestOfManyWaitingConnectionsFirst() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    List<Socket> sockets = new CopyOnWriteArrayList<>();
    var greetedFlags = new CompletableFuture<List<Boolean>>();
    try {
      server.runOnLoop(
          () -> {
            IntStream.range(0, 100).forEach(index -> sockets.add(connectSocket(address)));
            reportFirstGreetings(sockets, greetedFlags);
          });

      assertThat(greetedFlags.get()).startsWith(false).endsWith(true);
      await().until(() -> sockets.stream().allMatch(ConnectionTest::hasInput));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void reportFirstGreetings(List<Socket> sockets, CompletableFuture<List<Boolean>> result) {
    List<Boolean> flags = sockets.stream().map(ConnectionTest::hasInput).toList();
    if (flags.contains(true)) {
      result.complete(flags);
    } else {
      server.eventLoop.execute(() -> reportFirstGreetings(sockets, result));
    }
  }

  private static Socket connectSocket(Address address) {
    try {
      return new Socket(address.host(), address.port());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasInput(Socket socket) {
    try {
      return socket.getInputStream().available() > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void interruptsPrioritizedInputThatTakesLongToHandle() throws Exception {
    int messageCount = 128;
    var handledCount = new AtomicInteger();
    var countsAtIterationEnds = new ConcurrentSkipListSet<>(List.of(0));
    var slowHandler =
        new RecordingHandler() {
          @Override
          public void handleMessage(Connection connection, Message message) {
            LockSupport.parkNanos(5_000_000);
            handledCount.incrementAndGet();
            server.eventLoop.defer(() -> countsAtIterationEnds.add(handledCount.get()));
          }
        };
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, slowHandler));
    server.runOnLoop(slowHandler.takeOpened()::prioritizeInput);
    Message message = createAppend(64 << 10);

    client.runOnLoop(
        () -> IntStream.range(0, messageCount).forEach(index -> connection.send(message)));

    await().until(() -> countsAtIterationEnds.contains(messageCount));
    assertThat(countsAtIterationEnds.tailSet(1))
        .allMatch(count -> count - countsAtIterationEnds.lower(count) <= 32);
  }

  @Test
  void readsSeveralReadLimitsAheadOfBlockedLoop() throws Exception {
    assumeTrue(hasSocketThread);
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    long idleBytes = server.getAllocatedBytes();
    Message message = createAppend(64 << 10);

    server.runOnLoop(
        () -> {
          client.runOnLoop(() -> IntStream.range(0, 64).forEach(index -> connection.send(message)));
          await()
              .until(
                  () -> server.getAllocatedBytes() - idleBytes >= 6 * SocketBuffers.CAPACITY_BYTES);
        });
  }

  @Test
  void abortsWhenSendQueueExceedsLimit() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);
      Connection connection = serverHandler.takeOpened();
      Message message = createAppend(8 * MEBIBYTE);

      for (int count = 0; count < 24; count++) {
        server.runOnLoop(() -> connection.send(message));
      }

      serverHandler.events.removeIf(Writable.class::isInstance);
      assertThat(serverHandler.takeClosed())
          .isEqualTo(new Closed("the send queue exceeds 134217728 bytes", false));
    }
  }

  @Test
  void readsOtherConnectionsBetweenReadsOfBusyConnection() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    Connection busy = openConnection(address);
    Connection quiet = openConnection(address);
    serverHandler.takeOpened();
    serverHandler.takeOpened();
    Message message = createAppend(1_000);

    // The server's loop is blocked until both sockets have input.
    server.runOnLoop(
        () -> {
          client.runOnLoop(
              () -> {
                IntStream.range(0, 4_000).forEach(index -> busy.send(message));
                quiet.send(PING);
              });
          client.runOnLoop(() -> {});
        });

    int precedingCount = 0;
    while (!serverHandler.takeEvent(Message.class).equals(PING)) {
      precedingCount++;
    }
    assertThat(precedingCount * 1_000).isLessThanOrEqualTo(SocketBuffers.CAPACITY_BYTES);
  }

  @Test
  void reportsUnreadRequestsOnlyWhileItsLoopIsBehind() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    Message message = createAppend(64 << 10);
    AtomicBoolean wasBehind = new AtomicBoolean();
    Cancellable slowTask =
        server.eventLoop.scheduleRepeating(
            1,
            () -> {
              wasBehind.compareAndSet(false, server.eventLoop.hasUnreadRequests());
              LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            });

    client.runOnLoop(() -> IntStream.range(0, 512).forEach(index -> connection.send(message)));

    await().untilTrue(wasBehind);
    server.runOnLoop(slowTask::cancel);
    await().until(() -> !server.runtime.invokeAndWait(server.eventLoop::hasUnreadRequests));
  }

  @Test
  void reportsDelayWhileEveryIterationLeavesRequestsUnread() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    Message message = createAppend(64 << 10);
    AtomicLong maxDelayNanos = new AtomicLong();
    Cancellable slowTask =
        server.eventLoop.scheduleRepeating(
            1,
            () -> {
              maxDelayNanos.accumulateAndGet(server.eventLoop.getSocketDelayNanos(), Math::max);
              LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            });

    client.runOnLoop(() -> IntStream.range(0, 512).forEach(index -> connection.send(message)));

    await().until(() -> maxDelayNanos.get() >= Duration.ofMillis(30).toNanos());
    server.runOnLoop(slowTask::cancel);
    await().until(() -> server.getSocketDelay().toMillis() < 30);
  }

  @Test
  void reportsDelayWhileSocketThreadIsBusy() throws Exception {
    assumeTrue(hasSocketThread);
    openConnection(server.listen(LONG_TIMEOUT, serverHandler));

    client.pauseSocketThread(Duration.ofSeconds(1));

    await().until(() -> client.getSocketDelay().toMillis() >= 200);
    await().until(() -> client.getSocketDelay().toMillis() < 200);
  }

  @Test
  void failsWhenHandlerRetainsReceivedBuffer() throws Exception {
    CompletableFuture<ByteBuf> retained = new CompletableFuture<>();
    RecordingHandler retaining =
        new RecordingHandler() {
          @Override
          public void handleMessage(Connection connection, Message message) {
            retained.complete(((ClientMessage.Append) message).batches().retain());
          }
        };
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, retaining));

    client.runOnLoop(() -> connection.send(createAppend(10)));

    assertThat(server.fatalErrors.take()).isInstanceOf(InvariantViolationError.class);
    retained.get().release();
  }
}
