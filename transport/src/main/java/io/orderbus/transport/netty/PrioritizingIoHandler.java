package io.orderbus.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Polls a thread's sockets in two passes: the prioritized ones, and then all others. A pass ignores
 * the events of the other one, which epoll reports again because Netty uses it level-triggered. NIO
 * sockets are never prioritized. Confined to the thread.
 */
final class PrioritizingIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return 0;
        }
      };

  private final IoHandler delegate;
  private final Runnable afterPass;
  private final Set<Object> prioritizedHandles = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean inFirstPass;

  /**
   * @param afterPass runs after each pass. It does not run while no socket is prioritized.
   */
  PrioritizingIoHandler(IoHandler delegate, Runnable afterPass) {
    this.delegate = delegate;
    this.afterPass = afterPass;
  }

  /** Selects the pass of {@code channel}, for whenever it is registered with this thread. */
  void setPrioritized(Channel channel, boolean prioritized) {
    if (prioritized && channel.unsafe() instanceof EpollIoHandle) {
      prioritizedHandles.add(channel.unsafe());
    } else {
      prioritizedHandles.remove(channel.unsafe());
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    if (prioritizedHandles.isEmpty()) {
      return delegate.run(context);
    }
    inFirstPass = true;
    int readyCount = delegate.run(context);
    inFirstPass = false;
    if (readyCount > 0) {
      afterPass.run();
      delegate.run(NON_BLOCKING);
      afterPass.run();
    }
    return readyCount;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(
        handle instanceof EpollIoHandle epollHandle ? new FilteringHandle(epollHandle) : handle);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private final class FilteringHandle implements EpollIoHandle {
    private final EpollIoHandle socket;

    FilteringHandle(EpollIoHandle socket) {
      this.socket = socket;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (prioritizedHandles.contains(socket) == inFirstPass) {
        socket.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return socket.fd();
    }

    @Override
    public void registered() {
      socket.registered();
    }

    @Override
    public void unregistered() {
      socket.unregistered();
    }

    @Override
    public void close() throws Exception {
      socket.close();
    }
  }
}
