package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.concurrent.Ticker;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** A runtime that fails its test, when closed, if it leaked a buffer or had a fatal error. */
final class TestRuntime implements AutoCloseable {
  static final Identity BROKER = new Identity("venue", Role.BROKER, "broker-a1");
  static final Identity CLIENT = new Identity("", Role.CLIENT, "");
  static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  final NettyRuntime runtime;
  final EventLoop eventLoop;
  private final AtomicLong moveCount = new AtomicLong();
  private volatile List<Integer> threadIndexes = List.of();
  private final int socketThreadCount;
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

  /** With {@code hasSocketThread}, each socket moves to that thread soon after it has opened. */
  TestRuntime(SocketDriver driver, boolean hasSocketThread) {
    this(
        driver,
        hasSocketThread ? 1 : 0,
        (loads, threadCount) -> loads.stream().mapToInt(load -> 1).toArray());
  }

  TestRuntime(SocketDriver driver, int socketThreadCount, SocketPlacement placement) {
    this.socketThreadCount = socketThreadCount;
    runtime =
        new NettyRuntime(
            "test-loop",
            driver,
            allocator,
            new NettyRuntime.Options(Duration.ofNanos(100_000), socketThreadCount),
            new SocketPlacement() {
              @Override
              public double getMinBytesPerSecond() {
                return placement.getMinBytesPerSecond();
              }

              @Override
              public int[] assignThreads(List<Load> loads, int threadCount) {
                recordLoads(loads);
                return placement.assignThreads(loads, threadCount);
              }
            },
            Ticker.systemTicker(),
            fatalErrors::add);
    eventLoop = runtime.getEventLoop();
  }

  /** Its sockets rotate through the loop and two socket threads. */
  static TestRuntime createRotating(SocketDriver driver) {
    return new TestRuntime(driver, 2, SocketPlacement.ROTATING);
  }

  static Address findFreeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Network createNetwork(Identity identity, Duration idleTimeout) {
    return runtime.createNetwork(identity, idleTimeout.toNanos());
  }

  Address listen(Duration idleTimeout, ConnectionHandler handler) {
    Address address = findFreeAddress();
    runtime.invokeAndWait(() -> createNetwork(BROKER, idleTimeout).listen(address, handler));
    return address;
  }

  Connection connect(
      Identity identity, Duration idleTimeout, Address address, ConnectionHandler handler) {
    return runtime.invokeAndWait(
        () -> createNetwork(identity, idleTimeout).connect(address, handler));
  }

  void runOnLoop(Runnable task) {
    runtime.invokeAndWait(
        () -> {
          task.run();
          return null;
        });
  }

  /** Runs {@code task} on the loop while a socket has no thread. */
  void runDuringMove(Runnable task) {
    SocketThreads threads = ((NettyEventLoop) eventLoop).getSocketThreads();
    BooleanSupplier attempt =
        () -> {
          threads.placeSockets();
          boolean isMoving = threads.hasUnregisteredSockets();
          if (isMoving) {
            task.run();
          }
          return isMoving;
        };
    await().until(() -> runtime.invokeAndWait(attempt::getAsBoolean));
  }

  /** Returns how often the sockets were on other threads than in the interval before. */
  long getMoveCount() {
    return moveCount.get();
  }

  private void recordLoads(List<SocketPlacement.Load> loads) {
    List<Integer> indexes = loads.stream().map(SocketPlacement.Load::threadIndex).toList();
    if (!indexes.equals(threadIndexes)) {
      moveCount.incrementAndGet();
      threadIndexes = indexes;
    }
  }

  private SocketThread getLastSocketThread() {
    return ((NettyEventLoop) eventLoop).getSocketThreads().getThread(socketThreadCount);
  }

  /** Returns once the socket thread, if there is one, runs {@code socketCount} sockets. */
  void waitForMoves(int socketCount) {
    SocketThreads threads = ((NettyEventLoop) eventLoop).getSocketThreads();
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(
            () ->
                socketThreadCount == 0
                    || (threadIndexes.stream().filter(index -> index != 0).count() >= socketCount
                        && !runtime.invokeAndWait(threads::hasUnregisteredSockets)));
  }

  /** Returns once the socket thread, if there is one, has run its tasks and polled its sockets. */
  void waitForSocketThread() {
    if (socketThreadCount > 0) {
      SocketThread thread = getLastSocketThread();
      thread
          .submit(() -> thread.schedule(() -> {}, 0, TimeUnit.NANOSECONDS))
          .syncUninterruptibly()
          .getNow()
          .syncUninterruptibly();
    }
  }

  /** Blocks the thread of the first socket for {@code duration}. Returns once it is blocked. */
  void pauseSocketThread(Duration duration) {
    waitForMoves(1);
    CompletableFuture<Void> started = new CompletableFuture<>();
    getLastSocketThread()
        .execute(
            () -> {
              started.complete(null);
              new CompletableFuture<>()
                  .completeOnTimeout(0, duration.toMillis(), TimeUnit.MILLISECONDS)
                  .join();
            });
    started.join();
  }

  Duration getSocketDelay() {
    return Duration.ofNanos(runtime.invokeAndWait(eventLoop::getSocketDelayNanos));
  }

  long getAllocatedBytes() {
    return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
  }

  @Override
  public void close() {
    runtime.close();
    assertThat(fatalErrors).isEmpty();
    assertThat(getAllocatedBytes()).as("bytes not released").isZero();
  }
}
