package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a subclass's tests on each socket driver, with and without a socket thread, with a server
 * runtime and a client runtime.
 */
@ParameterizedClass
@MethodSource("getVariants")
@Timeout(60)
abstract class LoopbackTestBase {
  static final Message PING = new ClientMessage.Unsubscribe(7);

  final RecordingHandler serverHandler = new RecordingHandler();
  final RecordingHandler clientHandler = new RecordingHandler();

  @Parameter(0)
  SocketDriver driver;

  @Parameter(1)
  boolean hasSocketThread;

  @AutoClose TestRuntime server;
  @AutoClose TestRuntime client;
  private int openedCount;

  static List<Arguments> getVariants() {
    return Stream.of(SocketDriver.getDefault(), SocketDriver.NIO)
        .distinct()
        .flatMap(driver -> Stream.of(Arguments.of(driver, false), Arguments.of(driver, true)))
        .toList();
  }

  static Message createAppend(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return new ClientMessage.Append(Unpooled.wrappedBuffer(bytes));
  }

  @BeforeEach
  void startRuntimes() {
    server = new TestRuntime(driver, hasSocketThread);
    client = new TestRuntime(driver, hasSocketThread);
  }

  /** Returns the client's end of a new connection, once both ends are on their threads. */
  Connection openConnection(Address address) throws InterruptedException {
    client.connect(CLIENT, LONG_TIMEOUT, address, clientHandler);
    Connection connection = clientHandler.takeOpened();
    openedCount++;
    client.waitForMoves(openedCount);
    server.waitForMoves(openedCount);
    return connection;
  }
}
