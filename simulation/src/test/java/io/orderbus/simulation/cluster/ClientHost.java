package io.orderbus.simulation.cluster;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.history.ReadTrace;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Identity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An application's machine. Everything that its producers, readers and queries get is recorded in
 * the stream's history. They end with the process, and a restart does not recreate them.
 */
public final class ClientHost extends Host {
  private OrderbusClient client;
  private List<Address> fixedBootstrap;
  private Identity identity = DefaultClient.IDENTITY;
  private final List<SimulatedCluster> regions;

  ClientHost(SimulatedCluster cluster, String name, String zone, List<SimulatedCluster> regions) {
    super(cluster, name, zone, Role.CLIENT);
    this.regions = regions;
  }

  /** Restarts the client with the address of only {@code broker}, instead of all brokers'. */
  public void restartWithBootstrap(ServerHost broker) {
    restartWithBootstrap(List.of(broker.getAddress()));
  }

  /** Restarts the client with {@code addresses}, instead of all brokers'. */
  public void restartWithBootstrap(List<Address> addresses) {
    fixedBootstrap = addresses;
    kill();
    start();
  }

  /** Restarts the client as if it had a certificate for {@code clientName}. */
  public ClientHost restartWithName(String clientName) {
    identity = new Identity(identity.clusterId(), Role.CLIENT, clientName);
    kill();
    start();
    return this;
  }

  /** Returns the client of the current process. Use only its non-blocking methods. */
  public OrderbusClient getClient() {
    return client;
  }

  /** Starts to open a producer, with retries. It appends nothing by itself. */
  public RecordingProducer openProducer(StreamHistory stream, String producerName) {
    return new RecordingProducer(
        this, stream, producerName, /* usesCursor= */ false, ProducerOptions.DEFAULT);
  }

  /** Starts to open a reader, with retries. It polls until it is closed. */
  public RecordingReader openReader(StreamHistory stream, long fromOffset) {
    return new RecordingReader(this, stream, fromOffset);
  }

  /** Like {@link #openProducer}, with any options but a listener. */
  public RecordingProducer openProducer(
      StreamHistory stream, String producerName, boolean usesCursor, ProducerOptions options) {
    return new RecordingProducer(this, stream, producerName, usesCursor, options);
  }

  /** Starts to open a reader with any options, with retries. It polls until it is closed. */
  public TracingReader openReader(StreamHistory stream, ReaderOptions options) {
    return new TracingReader(this, stream, options);
  }

  /** Returns the trace of a reader that has read all retained records and events, and continues. */
  public ReadTrace replayStream(StreamHistory stream, Duration timeout) {
    long startOffset = cluster.getMetadata(stream).getRetainedStart().offset();
    TracingReader replay =
        openReader(stream, ReaderOptions.fromOffset(startOffset).withProducerEvents());
    cluster.waitUntil(
        replay + " replays all",
        timeout,
        () -> replay.isClosed() || (replay.isCaughtUp() && replay.hasAllKnownEvents()));
    return replay.isClosed()
        ? new IndexReplay(this, stream).waitForTrace(timeout)
        : replay.getTrace();
  }

  /** Queries the end offset until an answer arrives. */
  public CompletableFuture<Long> queryEndOffset(StreamHistory stream) {
    long minOffset = stream.getKnownEndOffset();
    return retryRequest(
        () -> client.getEndOffsetAsync(stream.getStreamName()),
        endOffset -> stream.recordEndOffset(minOffset, endOffset));
  }

  /** Queries the outcome of a transmitted write until an answer arrives: null if it has expired. */
  public CompletableFuture<AppendResult.Outcome> queryOutcome(StreamHistory stream, Write write) {
    return retryRequest(
        () ->
            client
                .getAppendOutcomeAsync(write.getWriteId())
                .exceptionallyCompose(ClientHost::replaceExpiryWithNull),
        outcome -> {
          if (outcome == null) {
            stream.recordExpiredOutcome(write, cluster.getMetadata(stream).getRetainedStart());
          } else {
            stream.recordOutcome(write, outcome);
          }
        });
  }

  /** Repeats {@code request} while it is unavailable. Any other failure is a violation. */
  <T> CompletableFuture<T> retryRequest(
      Supplier<CompletableFuture<T>> request, Consumer<T> onResult) {
    CompletableFuture<T> future = new CompletableFuture<>();
    sendRequest(
        request,
        result -> {
          onResult.accept(result);
          future.complete(result);
        });
    return future;
  }

  @Override
  void startProcess() {
    List<Address> bootstrap =
        fixedBootstrap == null
            ? regions.stream()
                .flatMap(region -> region.getServers(Role.BROKER).stream())
                .map(ServerHost::getAddress)
                .toList()
            : fixedBootstrap;
    client =
        new DefaultClient(
            ClientConfig.create(bootstrap, getZone()),
            getEventLoop(),
            createNetwork(identity, Duration.ofNanos(DefaultClient.IDLE_TIMEOUT_NANOS)));
  }

  static <T> CompletableFuture<T> replaceExpiryWithNull(Throwable error) {
    return error instanceof OrderbusException failure
            && failure.getCode() == OrderbusException.Code.EXPIRED
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(error);
  }

  private <T> void sendRequest(Supplier<CompletableFuture<T>> request, Consumer<T> onResult) {
    request
        .get()
        .thenAccept(onResult)
        .exceptionally(
            error -> {
              if (error.getCause() instanceof OrderbusException failure
                  && failure.getCode() == OrderbusException.Code.UNAVAILABLE) {
                sendRequest(request, onResult);
              } else {
                cluster
                    .getViolations()
                    .report("a request of %s failed: %s".formatted(this, error), error);
              }
              return null;
            });
  }
}
