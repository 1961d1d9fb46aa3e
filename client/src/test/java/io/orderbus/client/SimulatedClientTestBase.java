package io.orderbus.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import io.orderbus.transport.simulated.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** A client and scripted brokers, best first, on simulated time with a 1 ms round trip. */
abstract class SimulatedClientTestBase {
  private static final String CLIENT_HOST = "client";
  private static final Duration IDLE_TIMEOUT = Duration.ofNanos(DefaultClient.IDLE_TIMEOUT_NANOS);

  final ScriptedStream stream = new ScriptedStream();
  final List<ScriptedBroker> brokers = stream.brokers;
  final RecordingListener listener = new RecordingListener();
  OrderbusClient client;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final SimulatedEventLoop clientLoop = createEventLoop();
  private final List<Cancellable> brokerSockets = new ArrayList<>();

  @BeforeEach
  void startBrokersAndClient() {
    SimulatedEventLoop brokerLoop = createEventLoop();
    for (int index = 0; index < getBrokerCount(); index++) {
      Address address = new Address("broker-" + index, 7400);
      ScriptedBroker broker = new ScriptedBroker(stream, address);
      brokerSockets.add(
          network
              .createNetwork(address.host(), brokerLoop, broker.getIdentity(), IDLE_TIMEOUT)
              .listen(address, broker));
    }
    stream.route = IntStream.range(0, getBrokerCount()).boxed().toList();
    List<Address> bootstrap = brokers.stream().map(broker -> broker.info.address()).toList();
    client =
        new DefaultClient(
            new ClientConfig(
                bootstrap,
                "a",
                getWriteTimeout(),
                ClientConfig.DEFAULT_REQUEST_TIMEOUT,
                ClientConfig.DEFAULT_PRODUCER_QUEUE_BYTES),
            clientLoop,
            network.createNetwork(CLIENT_HOST, clientLoop, DefaultClient.IDENTITY, IDLE_TIMEOUT));
    runForMillis(5);
  }

  int getBrokerCount() {
    return 3;
  }

  Duration getWriteTimeout() {
    return ClientConfig.DEFAULT_WRITE_TIMEOUT;
  }

  long getClientAllocatedBytes() {
    return clientLoop.getAllocatedBytes();
  }

  long getTimeNanos() {
    return simulator.getTimeNanos();
  }

  void runForMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(simulator.runUntil(condition, Duration.ofSeconds(20))).isTrue();
  }

  <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  OrderbusException awaitFailure(CompletableFuture<?> future) {
    Throwable error = await(future.handle((result, failure) -> failure));
    assertThat(error).isInstanceOf(OrderbusException.class);
    return (OrderbusException) error;
  }

  /** Opens the producer "gateway" with {@link #listener}, and lets its session become ready. */
  Producer openProducer() {
    Producer producer = await(client.openProducerAsync(ScriptedStream.NAME, "gateway", listener));
    runForMillis(5);
    return producer;
  }

  void suspendBrokers(SuspendReason reason) {
    brokers.forEach(broker -> broker.suspend(reason));
  }

  void resumeBrokers() {
    brokers.forEach(ScriptedBroker::resume);
  }

  void stopBroker(int index) {
    brokerSockets.get(index).cancel();
    brokers.get(index).closeConnections();
  }

  void cutClientFromBroker(int index) {
    String host = brokers.get(index).info.address().host();
    network.cutRoute(CLIENT_HOST, host);
    network.cutRoute(host, CLIENT_HOST);
  }

  void healNetwork() {
    network.healAllRoutes();
  }

  void setClientPaused(boolean paused) {
    clientLoop.setPaused(paused);
  }

  List<Integer> getSessionCounts() {
    return brokers.stream().map(ScriptedBroker::getSessionCount).toList();
  }

  /** Appends one record for each correlation id in the range, with that id as its text. */
  static void appendRecords(Producer producer, int startId, int endId) {
    for (int id = startId; id < endId; id++) {
      assertThat(producer.tryAppendRecord(toBuffer(String.valueOf(id)), id))
          .isEqualTo(AppendStatus.ACCEPTED);
    }
  }

  /** Returns the listener's results for writes whose offsets equal their correlation ids. */
  static List<String> formatCommits(int writeCount) {
    return IntStream.range(0, writeCount).mapToObj(id -> id + " committed " + id).toList();
  }

  static RecordBatch createBatch(String... records) {
    RecordBatch batch = new RecordBatch();
    Arrays.stream(records).forEach(text -> batch.addRecord(toBuffer(text)));
    return batch;
  }

  static ByteBuffer toBuffer(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  private SimulatedEventLoop createEventLoop() {
    return new SimulatedEventLoop(
        simulator,
        error -> {
          throw new AssertionError("an event loop failed", error);
        });
  }
}
