package io.orderbus.client.internal;

import io.netty.util.internal.PlatformDependent;
import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.ClientAdmin;
import io.orderbus.client.NamedReaders;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RejectReason;
import io.orderbus.client.RightsAdmin;
import io.orderbus.client.SnapshotStore;
import io.orderbus.client.StreamHistory;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.client.internal.write.MemoryBudget;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.EventLoopFuture;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import io.orderbus.transport.tls.CredentialStore;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link OrderbusClient}: validates arguments on the caller's thread, and passes each operation
 * to the event loop. Thread-safe.
 *
 * <p>A simulation calls the public constructor with its own loop and network. It then uses the
 * {@code Async} and {@code try} methods and the non-blocking poll, which never wait on the thread
 * that constructed the client.
 */
public final class DefaultClient implements OrderbusClient {
  /** How long a broker may be silent before its connection is aborted. */
  public static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** What a client states in the handshake. */
  public static final Identity IDENTITY = new Identity("", Role.CLIENT, "");

  private static final Logger LOGGER = LoggerFactory.getLogger(DefaultClient.class);

  /** The clients of a process share its limit on direct memory. */
  private static final MemoryBudget PROCESS_MEMORY_BUDGET = createMemoryBudget();

  private final ClientContext context;
  private final OperationRunner operations;
  private final Admin admin;
  private final RightsAdmin rightsAdmin;
  private final Runnable stopEventLoop;
  private final TickTimer tickTimer;
  private final CompletableFuture<Void> termination = new EventLoopFuture<>(Thread.currentThread());
  private boolean closing;

  /** Starts a client on an event loop that the caller owns. Call it on that loop's thread. */
  public DefaultClient(ClientConfig config, EventLoop eventLoop, Network network) {
    this(config, eventLoop, network, createMemoryBudget(), () -> {});
  }

  private DefaultClient(
      ClientConfig config,
      EventLoop eventLoop,
      Network network,
      MemoryBudget memoryBudget,
      Runnable stopEventLoop) {
    this.context = new ClientContext(config, eventLoop, network, memoryBudget);
    this.operations = context.getOperations();
    this.admin = new DefaultAdmin(context);
    this.rightsAdmin = new DefaultRightsAdmin(context);
    this.stopEventLoop = stopEventLoop;
    this.tickTimer = new TickTimer(eventLoop, this::handleTick);
    context.getSessions().setActivityListener(tickTimer::resume);
    termination.thenRun(context::releaseMemory);
  }

  /** Starts a client with its own thread and real sockets. */
  public static OrderbusClient start(ClientConfig config, @Nullable CredentialStore credentials) {
    // Some message types are first used in a failover, which must not wait for their codecs.
    CompletableFuture.runAsync(Message.CODEC::deriveVariants);
    CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    NettyRuntime runtime = NettyRuntime.start("orderbus-client", fatalError::complete);
    Network network =
        credentials == null
            ? runtime.createNetwork(IDENTITY, IDLE_TIMEOUT_NANOS)
            : runtime.createNetwork(credentials, IDLE_TIMEOUT_NANOS);
    return runtime.invokeAndWait(
        () -> {
          var client =
              new DefaultClient(
                  config, runtime.getEventLoop(), network, PROCESS_MEMORY_BUDGET, runtime::close);
          fatalError.thenAccept(client::handleFatalError);
          if (credentials != null) {
            client.termination.thenRun(credentials::close);
          }
          return client;
        });
  }

  @Override
  public Producer openProducer(String streamName, String producerName, ProducerOptions options) {
    return operations.awaitResult(() -> openProducerAsync(streamName, producerName, options));
  }

  @Override
  public CompletableFuture<Producer> openProducerAsync(
      String streamName, String producerName, ProducerOptions options) {
    Limits.checkName("producer name", producerName);
    Limits.checkName("stream name", streamName);
    Objects.requireNonNull(options, "options is null");
    return operations.submit(
        operation ->
            context
                .getOpens()
                .addOpen(
                    streamName,
                    operation,
                    () -> startOpen(streamName, producerName, options, operation)));
  }

  private void startOpen(
      String streamName,
      String producerName,
      ProducerOptions options,
      Operation<Producer> operation) {
    // The open would succeed with a cached route whose generation has ended, and each write fail.
    context
        .getRoutes()
        .lookUpRoute(
            streamName,
            /* allowsStale= */ false,
            operation,
            route -> new ProducerOpener(context, operation, route, producerName, options).start());
  }

  @Override
  public StreamReader openReader(String streamName, ReaderOptions options) {
    return operations.awaitResult(() -> openReaderAsync(streamName, options));
  }

  @Override
  public CompletableFuture<StreamReader> openReaderAsync(String streamName, ReaderOptions options) {
    Limits.checkName("stream name", streamName);
    Objects.requireNonNull(options, "options is null");
    // A reader may open without a request, which would not notice that a cached route has ended.
    return operations.submit(
        operation ->
            context
                .getRoutes()
                .lookUpHistory(
                    streamName,
                    options.allowsStaleStream(),
                    operation,
                    (route, history) ->
                        new ReaderOpener(context, operation, route, options).start(history)));
  }

  @Override
  public ReaderSet createReaderSet(ReaderSet.Order order) {
    return switch (order) {
      case ARRIVAL -> new ArrivalReaderSet(context);
      case TIMESTAMP -> new MergingReaderSet(context);
    };
  }

  @Override
  public NamedReaders getNamedReaders() {
    return new DefaultNamedReaders(context);
  }

  @Override
  public StreamHistory getStreamHistory(String streamName) {
    return operations.awaitResult(() -> getStreamHistoryAsync(streamName));
  }

  @Override
  public CompletableFuture<StreamHistory> getStreamHistoryAsync(String streamName) {
    Limits.checkName("stream name", streamName);
    return operations.submit(
        operation ->
            context
                .getRoutes()
                .lookUpHistory(
                    streamName,
                    /* allowsStale= */ false,
                    operation,
                    (route, history) -> operation.complete(history)));
  }

  @Override
  public long getEndOffset(String streamName) {
    return operations.awaitResult(() -> getEndOffsetAsync(streamName));
  }

  @Override
  public CompletableFuture<Long> getEndOffsetAsync(String streamName) {
    return context.submitToStream(
        streamName,
        (operation, route) ->
            operation.call(
                route::getBrokers,
                new Command.GetEndOffset(route.getStreamId()),
                EndOffset.class,
                result -> operation.complete(result.endOffset())));
  }

  @Override
  public AppendResult.Outcome getAppendOutcome(WriteId writeId) {
    return operations.awaitResult(() -> getAppendOutcomeAsync(writeId));
  }

  @Override
  public CompletableFuture<AppendResult.Outcome> getAppendOutcomeAsync(WriteId writeId) {
    return context.submitToStream(
        writeId.streamName(),
        (operation, route) -> {
          if (route.getStreamId() == writeId.streamId()) {
            queryOutcome(operation, route, writeId);
          } else {
            // The cached route can be that of an earlier stream of this name.
            context
                .getRoutes()
                .lookUpRoute(
                    writeId.streamName(),
                    /* allowsStale= */ false,
                    operation,
                    current -> queryOutcome(operation, current, writeId));
          }
        });
  }

  @Override
  public OptionalLong findBatchOffset(
      String streamName, String producerName, long sequence, RecordBatch batch) {
    return operations.awaitResult(
        () -> findBatchOffsetAsync(streamName, producerName, sequence, batch));
  }

  @Override
  public CompletableFuture<OptionalLong> findBatchOffsetAsync(
      String streamName, String producerName, long sequence, RecordBatch batch) {
    Limits.checkName("producer name", producerName);
    ByteBuffer records = ByteBuffer.allocate(batch.getByteCount());
    batch.copyRecordsTo(records, 0);
    var crc = new CRC32C();
    crc.update(records);
    int checksum = (int) crc.getValue();
    int recordCount = batch.getRecordCount();
    return context.submitToStream(
        streamName,
        (operation, route) ->
            operation.call(
                route::getBrokers,
                new Command.FindBatch(
                    route.getStreamId(), producerName, sequence, recordCount, checksum),
                result -> {
                  if (result instanceof Result.WriteCommitted committed) {
                    operation.complete(OptionalLong.of(committed.offset()));
                  } else if (result instanceof Result.WriteNotCommitted) {
                    operation.complete(OptionalLong.empty());
                  } else {
                    operation.fail(result);
                  }
                }));
  }

  @Override
  public boolean isEpochOfProducer(String streamName, String producerName, long producerEpoch) {
    return operations.awaitResult(
        () -> isEpochOfProducerAsync(streamName, producerName, producerEpoch));
  }

  @Override
  public CompletableFuture<Boolean> isEpochOfProducerAsync(
      String streamName, String producerName, long producerEpoch) {
    Limits.checkName("producer name", producerName);
    return context.submitToStream(
        streamName,
        (operation, route) ->
            operation.call(
                route::getBrokers,
                new Command.CheckEpoch(route.getStreamId(), producerName, producerEpoch),
                Result.EpochChecked.class,
                result -> operation.complete(result.belongsToProducer())));
  }

  @Override
  public SnapshotStore getSnapshotStore() {
    return context.getSnapshots();
  }

  @Override
  public ClientAdmin getClientAdmin() {
    return new DefaultClientAdmin(context);
  }

  @Override
  public RightsAdmin getRightsAdmin() {
    return rightsAdmin;
  }

  @Override
  public Admin getAdmin() {
    return admin;
  }

  @Override
  public void close() {
    CompletableFuture<Void> closed = closeAsync();
    if (!operations.isEventLoopThread()) {
      operations.awaitClose(closed);
      stopEventLoop.run();
    }
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    context.getEventLoop().execute(this::beginClose);
    return getTermination();
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /** Returns the number of producers and readers that get every tick. For the event loop. */
  public int countActiveSessions() {
    return context.getSessions().countActiveParticipants();
  }

  private static MemoryBudget createMemoryBudget() {
    return new MemoryBudget(PlatformDependent.maxDirectMemory());
  }

  private static void queryOutcome(
      Operation<AppendResult.Outcome> operation, Route route, WriteId writeId) {
    if (route.getStreamId() != writeId.streamId()) {
      operation.fail(
          Code.STREAM_NOT_FOUND,
          "the write has streamId=%d, but the current stream \"%s\" has streamId=%d"
              .formatted(writeId.streamId(), writeId.streamName(), route.getStreamId()));
      return;
    }
    operation.call(
        route::getBrokers,
        new Command.QueryOutcome(
            route.getStreamId(),
            writeId.producerName(),
            writeId.producerEpoch(),
            writeId.sequence()),
        result -> {
          if (result instanceof Result.WriteCommitted committed) {
            operation.complete(new AppendResult.Committed(committed.offset()));
          } else if (result instanceof Result.WriteNotCommitted) {
            operation.complete(new AppendResult.Rejected(RejectReason.EPOCH_ENDED));
          } else {
            operation.fail(result);
          }
        });
  }

  private long handleTick() {
    long idleNanos = context.handleTick();
    stopIfDrained();
    return closing ? 0 : idleNanos;
  }

  private void beginClose() {
    if (!closing) {
      closing = true;
      tickTimer.resume();
      operations.close("the client is closed");
      context.getSnapshots().close();
      context.getSessions().closeAll();
      stopIfDrained();
    }
  }

  private void stopIfDrained() {
    if (closing && context.getSessions().isEmpty()) {
      tickTimer.stop();
      context.getRoutes().close();
      context.getBrokers().close();
      stopEventLoop.run();
      termination.complete(null);
    }
  }

  /** Answers everything that waits, since the event loop will run nothing more. */
  private void handleFatalError(Throwable error) {
    LOGGER.error("client stopped after an internal error", error);
    try {
      String message = "the client stopped after an internal error: " + error;
      operations.close(message);
      context.getSessions().abortAll(message);
      context.getBrokers().close();
    } finally {
      termination.complete(null);
    }
  }
}
