package io.orderbus.client.internal;

import io.orderbus.client.ReaderPosition;
import io.orderbus.client.internal.snapshot.DefaultSnapshotStore;
import io.orderbus.client.internal.write.MemoryBudget;
import io.orderbus.client.internal.write.WriteRing;
import io.orderbus.protocol.Limits;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The parts that a client's producers, readers and requests share. */
final class ClientContext {
  /** The interval at which deadlines and broker choices are checked. */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ClientConfig config;
  private final MemoryBudget memoryBudget;
  private final EventLoop eventLoop;
  private final OperationRunner operations;
  private final OpenQueue opens;
  private final SessionTable sessions = new SessionTable();
  private final ClusterSelectingNetwork peers;
  private final BrokerPool brokers;
  private final RouteTable routes;
  private final DefaultSnapshotStore snapshots;
  private @Nullable WriteRing writeRing;
  private MemoryBudget.@Nullable ClientBuffers buffers;

  ClientContext(
      ClientConfig config, EventLoop eventLoop, Network network, MemoryBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
    this.config = config;
    this.eventLoop = eventLoop;
    this.operations = new OperationRunner(eventLoop, config.requestTimeout().toNanos());
    this.opens = new OpenQueue(eventLoop);
    this.peers =
        new ClusterSelectingNetwork(
            network, eventLoop, config.bootstrap(), this::handleSelectionChange);
    this.brokers = new BrokerPool(eventLoop, peers, config.bootstrap(), sessions);
    this.routes =
        new RouteTable(
            eventLoop, brokers, sessions.getRouteChanges(), config.zone(), peers::getHistoryId);
    this.snapshots =
        new DefaultSnapshotStore(
            eventLoop, peers, new SnapshotServices(operations, routes), config.requestTimeout());
  }

  ClientConfig getConfig() {
    return config;
  }

  /** Returns the position of {@code offset} in the history to which {@code route} is bound. */
  ReaderPosition createPosition(Route route, long offset) {
    return new ReaderPosition(
        peers.getHistoryId(), route.getStreamId(), route.getGeneration(), offset);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  OperationRunner getOperations() {
    return operations;
  }

  OpenQueue getOpens() {
    return opens;
  }

  SessionTable getSessions() {
    return sessions;
  }

  BrokerPool getBrokers() {
    return brokers;
  }

  RouteTable getRoutes() {
    return routes;
  }

  /** Runs {@code action} on the event loop with the stream's route, which may be cached. */
  <T> CompletableFuture<T> submitToStream(
      String streamName, BiConsumer<Operation<T>, Route> action) {
    Limits.checkName("stream name", streamName);
    return operations.submit(
        operation ->
            routes.resolveRoute(streamName, operation, route -> action.accept(operation, route)));
  }

  DefaultSnapshotStore getSnapshots() {
    return snapshots;
  }

  /** Returns the ring, which a client without producers never allocates. */
  WriteRing getWriteRing() {
    if (writeRing == null) {
      writeRing = new WriteRing(eventLoop, reserveMemory().ringBytes(), sessions::handleWrite);
    }
    return writeRing;
  }

  /** Prepares the memory for records, which a client that only sends requests never needs. */
  MemoryBudget.ClientBuffers reserveMemory() {
    if (buffers == null) {
      buffers = memoryBudget.addClient();
      eventLoop.reserveMemory(buffers.residentBytes());
    }
    return buffers;
  }

  /** Returns this client's fixed share to the budget, after the client has stopped. */
  void releaseMemory() {
    if (buffers != null) {
      memoryBudget.removeClient(buffers);
    }
  }

  private void handleSelectionChange(boolean isOtherCluster, boolean isOtherHistory) {
    if (isOtherCluster) {
      routes.forgetVersions();
      sessions.resumeAllTicks();
      sessions.getQuota().clearQuota();
      operations.failClusterOperations();
    }
    if (isOtherHistory) {
      // The producers and readers end before a broker of that history can answer them.
      sessions.tickAllParticipants(eventLoop.getTimeNanos());
    }
  }

  MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /** Returns the time until a tick has work again, unless a session or a link becomes active. */
  long handleTick() {
    long nowNanos = eventLoop.getTimeNanos();
    brokers.handleTick(nowNanos);
    routes.handleTick(nowNanos);
    sessions.handleTick(nowNanos);
    return brokers.hasActiveLink() ? 0 : sessions.getIdleNanos(nowNanos);
  }
}
