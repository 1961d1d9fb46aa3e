package io.orderbus.storage;

import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A target on real files and a loopback socket, and a broker's link to it. No controller runs. */
final class LocalTarget implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final NettyRuntime targetRuntime =
      NettyRuntime.start("target", failure::completeExceptionally);
  private final NettyRuntime brokerRuntime =
      NettyRuntime.start("broker", failure::completeExceptionally);
  private final StorageNode node;
  private final Link link;
  private ConnectionHandler controllerHandler;

  /** {@code noticeConsumer} runs on the broker's event loop. */
  LocalTarget(Path directory, long walBytes, Consumer<Message> noticeConsumer) throws IOException {
    Address address = findFreeAddress();
    NodeConfig nodeConfig =
        new NodeConfig(
            "test",
            "target",
            "a",
            address,
            address,
            TargetFixture.NODE.controllers(),
            Duration.ofSeconds(10));
    StorageConfig config =
        new StorageConfig(
            nodeConfig,
            directory,
            walBytes,
            directory.resolve(StorageConfig.DEFAULT_SPILL_DIRECTORY),
            StorageConfig.NO_SPILL_LIMIT);
    Network network = new ListenOnlyNetwork(createNetwork(targetRuntime, Role.STORAGE));
    try {
      node =
          targetRuntime.invokeAndWait(
              () ->
                  StorageNode.start(
                      config, targetRuntime.getEventLoop(), network, new LocalDisk()));
    } catch (RuntimeException e) {
      closeRuntimes();
      throw e;
    }
    link = brokerRuntime.invokeAndWait(() -> createLink(address, noticeConsumer));
    waitFor(connected);
  }

  long getBootId() {
    return node.getInfo().bootId();
  }

  EventLoop getBrokerLoop() {
    return brokerRuntime.getEventLoop();
  }

  Link getLink() {
    return link;
  }

  /** Stands in for a controller. */
  void publishMetadata(MetadataUpdate update) {
    targetRuntime
        .getEventLoop()
        .execute(
            () ->
                controllerHandler.handleMessage(
                    null, MetadataChanged.of(update, SchemaVersions.CURRENT)));
  }

  Result call(Command command) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    getBrokerLoop()
        .execute(
            () ->
                link.call(
                    command,
                    TIMEOUT.toNanos(),
                    result -> future.complete(TargetFixture.copyResult(result))));
    return waitFor(future);
  }

  @Override
  public void close() {
    targetRuntime.invokeAndWait(
        () -> {
          node.close();
          return true;
        });
    closeRuntimes();
    failure.getNow(null);
  }

  private void closeRuntimes() {
    brokerRuntime.close();
    targetRuntime.close();
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    CompletableFuture.anyOf(future, failure)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
    return future.join();
  }

  private Link createLink(Address address, Consumer<Message> noticeConsumer) {
    return new Link(
        getBrokerLoop(),
        createNetwork(brokerRuntime, Role.BROKER),
        address,
        new Link.Listener() {
          @Override
          public void handleConnect() {
            connected.complete(null);
          }

          @Override
          public void handleMessage(Message message) {
            noticeConsumer.accept(message);
          }

          @Override
          public void handleDisconnect(String reason) {}
        });
  }

  private static Network createNetwork(NettyRuntime runtime, Role role) {
    return runtime.createNetwork(new Identity("test", role, role.name()), TIMEOUT.toNanos());
  }

  private static Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
  }

  /** Its outgoing connections never open, and touch no socket. */
  private final class ListenOnlyNetwork implements Network, Connection {
    private final Network delegate;

    ListenOnlyNetwork(Network delegate) {
      this.delegate = delegate;
    }

    @Override
    public Connection connect(Address address, ConnectionHandler handler) {
      controllerHandler = handler;
      return this;
    }

    @Override
    public long getSentBytes() {
      return delegate.getSentBytes();
    }

    @Override
    public double getTimeoutFactor() {
      return delegate.getTimeoutFactor();
    }

    @Override
    public Cancellable listen(Address address, ConnectionHandler handler) {
      return delegate.listen(address, handler);
    }

    @Override
    public Identity getPeer() {
      throw new IllegalStateException("the connection is not open");
    }

    @Override
    public void send(Message message) {}

    @Override
    public boolean isWritable() {
      return false;
    }

    @Override
    public void close(String reason) {}
  }
}
