package io.orderbus.client.internal.warmup;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link SyntheticTraffic} through a client of its own, to a {@link StubBroker}. */
public final class ClientWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientWarmUp.class);
  private static final String THREAD_NAME = "orderbus-warm-up";
  private static final String ZONE = "a";
  private static final List<String> STREAM_NAMES = List.of("hot", "warm", "cool", "cold");
  private static final int SESSIONS_PER_STREAM = 3;
  private static final Duration STEP_INTERVAL = Duration.ofNanos(200_000);
  private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(10);

  /** From the start, the time after which a step that has not completed is a failure. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** The values of {@code usesTls} for which a warm-up has run in this process. */
  private static final Set<Boolean> COMPLETED_MODES = new HashSet<>();

  private final LoopbackNetworks networks;
  private final Identity brokerIdentity;
  private final Identity clientIdentity;

  /** Fails when a loop fails, or at the timeout. */
  private final CompletableFuture<?> failure =
      new CompletableFuture<>().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

  private ClientWarmUp(
      LoopbackNetworks networks, Identity brokerIdentity, Identity clientIdentity) {
    this.networks = networks;
    this.brokerIdentity = brokerIdentity;
    this.clientIdentity = clientIdentity;
  }

  /** Runs the warm-up unless this process has. Thread-safe. Its failure is only logged. */
  public static synchronized void runOnce(boolean usesTls) {
    if (COMPLETED_MODES.add(usesTls)) {
      long startNanos = System.nanoTime();
      try {
        long recordCount = run(usesTls, COMPILATION_TIMEOUT);
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        LOGGER.info("warmed up in {} ms: recordCount={}", elapsedMillis, recordCount);
      } catch (RuntimeException e) {
        LOGGER.warn("the warm-up failed, so the first appends and reads may be slower", e);
      }
    }
  }

  /** Returns the count of records that the readers got. */
  static long run(boolean usesTls, Duration compilationTimeout) {
    CompilationMonitor compilation = new CompilationMonitor(compilationTimeout);
    String clusterId = "warm-up-" + UUID.randomUUID();
    Identity brokerIdentity = new Identity(clusterId, Role.BROKER, "broker");
    Identity clientIdentity = new Identity(clusterId, Role.CLIENT, "client");
    try (var networks = LoopbackNetworks.create(List.of(brokerIdentity, clientIdentity), usesTls)) {
      ClientWarmUp warmUp = new ClientWarmUp(networks, brokerIdentity, clientIdentity);
      // Closing a client discards compiled code that has seen no close, so a short run comes first.
      return warmUp.runClient(SyntheticTraffic::runUntilProfiled)
          + warmUp.runClient(traffic -> traffic.runUntilCompiled(compilation));
    }
  }

  private NettyRuntime startRuntime() {
    return NettyRuntime.start(
        THREAD_NAME,
        NettyRuntime.Options.DEFAULT.withSmallBuffers(),
        failure::completeExceptionally);
  }

  /** Starts a broker and a client, and stops them after {@code runTraffic}. */
  private long runClient(Consumer<SyntheticTraffic> runTraffic) {
    Address address = networks.reserveAddress();
    NodeInfo brokerInfo = new NodeInfo(brokerIdentity.nodeId(), Role.BROKER, ZONE, address, 1, 0);
    ClientConfig config =
        new ClientConfig(
            List.of(address), ZONE, TIMEOUT, TIMEOUT, ClientConfig.DEFAULT_PRODUCER_QUEUE_BYTES);
    NettyRuntime brokerRuntime = startRuntime();
    StubBroker broker = new StubBroker(brokerRuntime.getEventLoop(), brokerInfo, STREAM_NAMES);
    try (brokerRuntime;
        var clientRuntime = startRuntime()) {
      Network brokerNetwork = networks.createNetwork(brokerRuntime, brokerIdentity);
      networks.releaseAddress(address);
      brokerRuntime.invokeAndWait(() -> brokerNetwork.listen(address, broker));
      Network network = networks.createNetwork(clientRuntime, clientIdentity);
      OrderbusClient client =
          clientRuntime.invokeAndWait(
              () -> new DefaultClient(config, clientRuntime.getEventLoop(), network));
      SyntheticTraffic traffic = new SyntheticTraffic(STEP_INTERVAL, failure);
      traffic.openSessions(Collections.nCopies(SESSIONS_PER_STREAM, client), STREAM_NAMES);
      runTraffic.accept(traffic);
      CompletableFuture.anyOf(failure, client.closeAsync()).join();
      return traffic.getReadRecordCount();
    } finally {
      broker.release();
    }
  }
}
