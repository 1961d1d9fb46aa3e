package io.orderbus.transport.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.orderbus.protocol.Address;
import io.orderbus.transport.EventLoop;
import java.net.InetSocketAddress;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Resolves host names outside the event loop, on daemon threads that exit when they are idle. */
final class HostResolver {
  private static final int THREAD_COUNT = 4;
  private static final int MAX_QUEUED_LOOKUPS = 1024;

  private final EventLoop eventLoop;
  private final ThreadPoolExecutor executor;

  HostResolver(String threadName, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_LOOKUPS),
            new DefaultThreadFactory(threadName, /* daemon= */ true),
            new ThreadPoolExecutor.DiscardOldestPolicy());
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * Passes the result, which is unresolved if the lookup failed, to {@code callback} in a later
   * task of the loop. A lookup can hang or be discarded, so the caller needs a timeout.
   */
  void resolve(Address address, Consumer<InetSocketAddress> callback) {
    Runnable lookup =
        () -> {
          InetSocketAddress result = new InetSocketAddress(address.host(), address.port());
          eventLoop.execute(() -> callback.accept(result));
        };
    if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
      lookup.run();
    } else {
      executor.execute(lookup);
    }
  }
}
