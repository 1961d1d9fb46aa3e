package io.orderbus.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.concurrent.Ticker;
import io.orderbus.protocol.WireVersions;
import io.orderbus.transport.BusyPoll;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.tls.CredentialStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One thread that runs an {@link EventLoop} and the sockets of its {@link Network}s: epoll on
 * Linux, NIO elsewhere. The thread keeps the JVM alive until {@link #close}. Thread-safe.
 */
public final class NettyRuntime implements AutoCloseable {
  /**
   * How the loop uses cores.
   *
   * @param maxPollTime how long it polls under load before it sleeps; see {@link BusyPoll}
   * @param socketThreadCount how many further threads read, write and encrypt its busy sockets; see
   *     {@link SocketBalancer}
   * @param hasSmallBuffers whether a short burst fills its sockets and send queues. A warm-up needs
   *     that, or the compiler omits the branches of backpressure, which every peak takes. Its
   *     sockets then also change their threads all the time.
   */
  public record Options(Duration maxPollTime, int socketThreadCount, boolean hasSmallBuffers) {
    public static final Options DEFAULT = new Options(Duration.ZERO, 0);

    public Options(Duration maxPollTime, int socketThreadCount) {
      this(maxPollTime, socketThreadCount, /* hasSmallBuffers= */ false);
    }

    public Options withSmallBuffers() {
      return new Options(maxPollTime, socketThreadCount, /* hasSmallBuffers= */ true);
    }
  }

  private final NettyEventLoop eventLoop;
  private final SocketDriver driver;
  private final HostResolver resolver;

  NettyRuntime(
      String threadName,
      SocketDriver driver,
      ByteBufAllocator allocator,
      Options options,
      SocketPlacement placement,
      Ticker clock,
      Consumer<Throwable> fatalErrorHandler) {
    this.eventLoop =
        new NettyEventLoop(
            threadName, driver, allocator, options, placement, clock, fatalErrorHandler);
    this.driver = driver;
    this.resolver = new HostResolver(threadName + "-resolver", eventLoop);
  }

  /**
   * Starts the thread.
   *
   * @param fatalErrorHandler receives the first exception that escapes a task or a handler, on the
   *     loop's thread. No callback runs and no byte is written after it, and the sockets close.
   */
  public static NettyRuntime start(String threadName, Consumer<Throwable> fatalErrorHandler) {
    return start(threadName, Options.DEFAULT, fatalErrorHandler);
  }

  /** The same, with the threads of a server. */
  public static NettyRuntime start(
      String threadName, Options options, Consumer<Throwable> fatalErrorHandler) {
    return new NettyRuntime(
        threadName,
        SocketDriver.getDefault(),
        PooledByteBufAllocator.DEFAULT,
        options,
        options.hasSmallBuffers() ? SocketPlacement.ROTATING : new SocketBalancer(),
        Ticker.systemTicker(),
        fatalErrorHandler);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /**
   * Returns a network without TLS, whose connections present {@code identity}.
   *
   * @param idleTimeoutNanos how long a peer may be silent; at least two keepalive intervals
   */
  public Network createNetwork(Identity identity, long idleTimeoutNanos) {
    return createNetwork(WireVersions.CURRENT, identity, idleTimeoutNanos);
  }

  /** The same, as a release with {@code versions} would. */
  Network createNetwork(WireVersions versions, Identity identity, long idleTimeoutNanos) {
    return new NettyNetwork(
        eventLoop,
        driver,
        resolver,
        versions,
        identity,
        null,
        TlsKeyLimits.DEFAULT,
        idleTimeoutNanos);
  }

  /** Returns a network whose connections use mutual TLS, and present the certificate's identity. */
  public Network createNetwork(CredentialStore credentials, long idleTimeoutNanos) {
    return createNetwork(credentials, TlsKeyLimits.DEFAULT, idleTimeoutNanos);
  }

  Network createNetwork(
      CredentialStore credentials, TlsKeyLimits keyLimits, long idleTimeoutNanos) {
    Identity identity = credentials.getCredentials().getIdentity();
    return new NettyNetwork(
        eventLoop,
        driver,
        resolver,
        WireVersions.CURRENT,
        identity,
        credentials,
        keyLimits,
        idleTimeoutNanos);
  }

  /**
   * Runs {@code task} on the loop, from another thread, and returns its result. A runtime exception
   * of {@code task} is rethrown here and is not fatal to the loop.
   *
   * @throws IllegalStateException if the loop stops before it runs {@code task}
   */
  public <T> T invokeAndWait(Supplier<T> task) {
    if (eventLoop.isLoopThread()) {
      throw new IllegalStateException("invokeAndWait would block the event loop");
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, eventLoop::execute);
    try {
      CompletableFuture.anyOf(result, eventLoop.getTermination()).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    if (!result.isDone()) {
      throw new IllegalStateException("the event loop has stopped");
    }
    return result.join();
  }

  /**
   * Runs {@code task} on the loop and then on each socket thread, from another thread, and returns
   * the results in that order. Call it before {@link #close}.
   */
  public <T> List<T> invokeOnEachThread(Supplier<T> task) {
    return eventLoop.getSocketThreads().getThreads().stream()
        .map(thread -> CompletableFuture.supplyAsync(task, thread).join())
        .toList();
  }

  /**
   * Runs the tasks submitted so far, writes what the sockets accept of the queued output, and
   * closes them. Later tasks, timers and connection events are dropped. Waits for all this, unless
   * it is called on the loop's thread.
   */
  @Override
  public void close() {
    eventLoop.requestStop();
    if (!eventLoop.isLoopThread()) {
      eventLoop.getTermination().join();
    }
  }
}
