package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.sun.management.ThreadMXBean;
import io.netty.util.ResourceLeakDetector;
import io.orderbus.client.AppendResult.Committed;
import io.orderbus.client.AppendResult.Unknown;
import io.orderbus.client.internal.write.WriteRing;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** The client on its own thread, with application threads and a real socket. */
@Timeout(60)
class LoopbackTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final CompletableFuture<Throwable> brokerError = new CompletableFuture<>();
  private final NettyRuntime brokerRuntime = NettyRuntime.start("broker", brokerError::complete);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ScriptedStream stream = new ScriptedStream();
  private final CountingListener listener = new CountingListener();
  private OrderbusClient client;

  private static final class CountingListener implements AppendListener {
    final AtomicLong committedCount = new AtomicLong();
    final AtomicLong failedCount = new AtomicLong();
    final AtomicReference<Runnable> nextCommitTask = new AtomicReference<>();
    volatile Thread eventLoopThread;

    @Override
    public void handleCommitted(long correlationId, long offset) {
      eventLoopThread = Thread.currentThread();
      Runnable task = nextCommitTask.getAndSet(null);
      if (task != null) {
        task.run();
      }
      committedCount.incrementAndGet();
    }

    @Override
    public void handleRejected(long correlationId, RejectReason reason) {
      failedCount.incrementAndGet();
    }

    @Override
    public void handleUnknown(long correlationId, WriteId writeId) {
      failedCount.incrementAndGet();
    }
  }

  @BeforeEach
  void startBrokerAndClient() throws IOException {
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    ScriptedBroker broker = new ScriptedBroker(stream, address);
    Network network =
        brokerRuntime.createNetwork(broker.getIdentity(), TimeUnit.SECONDS.toNanos(30));
    brokerRuntime.invokeAndWait(() -> network.listen(address, broker));
    client = buildClient();
  }

  @AfterEach
  void stopBrokerAndClient() {
    threads.shutdownNow();
    client.close();
    brokerRuntime.close();
    assertThat(brokerError).isNotDone();
  }

  @Test
  void keepsEachThreadsOrderAndPayloadsAcrossRingWraps() throws Exception {
    int threadCount = 4;
    int recordsPerThread = 20_000;
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    StreamReader reader = client.openReader(ScriptedStream.NAME, 0);
    for (int thread = 0; thread < threadCount; thread++) {
      int threadIndex = thread;
      threads.execute(
          () -> {
            for (int index = 0; index < recordsPerThread; index++) {
              appendRecord(producer, createPayload(threadIndex, index));
            }
          });
    }

    int[] nextIndexes = new int[threadCount];
    while (reader.getNextOffset() < (long) threadCount * recordsPerThread) {
      reader.pollRecords(
          (offset, timestampMicros, payload) -> {
            int threadIndex = payload.get(payload.position());
            assertThat(payload).isEqualTo(createPayload(threadIndex, nextIndexes[threadIndex]++));
          },
          1000,
          Duration.ofHours(1));
    }
    producer.close();
    assertThat(nextIndexes).containsOnly(recordsPerThread);
    assertThat(listener.committedCount).hasValue((long) threadCount * recordsPerThread);
  }

  @Test
  void answersEveryWriteThatRacesWithClose() throws Exception {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    List<Future<Long>> acceptedCounts = new ArrayList<>();
    for (int thread = 0; thread < 4; thread++) {
      acceptedCounts.add(
          threads.submit(
              () -> {
                long acceptedCount = 0;
                while (appendRecord(producer, ByteBuffer.allocate(100))) {
                  acceptedCount++;
                }
                return acceptedCount;
              }));
    }
    waitUntilCommitted(10_000);
    client.close();

    long committedCount = listener.committedCount.get();
    long expectedCount = 0;
    for (Future<Long> acceptedCount : acceptedCounts) {
      expectedCount += acceptedCount.get();
    }
    assertThat(committedCount).isEqualTo(expectedCount);
    assertThatThrownBy(() -> client.getEndOffset(ScriptedStream.NAME))
        .hasMessage("the client is closed");
  }

  @Test
  void blocksFutureAppendsUntilThereIsSpace() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway");
    byte[] payload = new byte[Producer.MAX_RECORD_BYTES];
    List<CompletableFuture<AppendResult>> results =
        IntStream.range(0, 100).mapToObj(index -> producer.appendRecordAsync(payload)).toList();

    assertThat(results.get(99).join()).isEqualTo(new Committed(99));
    assertThat(client.getEndOffset(ScriptedStream.NAME)).isEqualTo(100);
  }

  @Test
  void startsNoSecondTimeoutForAnAppendThatWaitedBehindFailedWrites() {
    client.close();
    ScriptedBroker broker = stream.brokers.get(0);
    client =
        OrderbusClient.builder()
            .bootstrap(broker.info.address().toString())
            .writeTimeout(Duration.ofSeconds(4))
            .producerQueueBytes(4 << 20)
            .build();
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    brokerRuntime.getEventLoop().execute(() -> broker.suspend(SuspendReason.UNAVAILABLE));
    ByteBuffer payload = ByteBuffer.allocate(Producer.MAX_RECORD_BYTES);
    Awaitility.await()
        .during(Duration.ofMillis(500))
        .until(() -> producer.tryAppendRecord(payload, 0) == AppendStatus.BACKPRESSURE);

    assertThatThrownBy(() -> producer.appendRecordAsync(payload))
        .hasMessageContaining("has a full queue");
  }

  @Test
  void answersEverythingAfterFatalError() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway");
    StreamReader reader = client.openReader(ScriptedStream.NAME, 0);
    ScriptedBroker broker = stream.brokers.get(0);
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    brokerRuntime.invokeAndWait(() -> broker.dropsBatches = true);
    CompletableFuture<AppendResult> transmitted = producer.appendRecordAsync(new byte[1]);
    Awaitility.await().until(() -> brokerRuntime.invokeAndWait(broker.receivedBatches::size) > 0);
    CompletableFuture<?> request = client.getAdmin().listStreamsAsync();

    // Another producer reopens at a sequence that contradicts the end of its previous epoch.
    long otherEpoch =
        client.openProducer(ScriptedStream.NAME, "other").getInitialPosition().producerEpoch();
    brokerRuntime
        .getEventLoop()
        .execute(
            () -> {
              stream.getEpoch(otherEpoch).lastSequence = 5;
              broker.sendToClients(
                  new ClientMessage.ProducerEnded(ScriptedStream.STREAM_ID, otherEpoch, 0, false));
            });

    assertThat(((Unknown) transmitted.join()).writeId())
        .isEqualTo(
            new WriteId(
                ScriptedStream.NAME, ScriptedStream.STREAM_ID, "gateway", producerEpoch, 1));
    assertThatThrownBy(request::join).hasMessageContaining("reopened at lastSequence=5");
    assertThatThrownBy(
            () ->
                reader.pollRecords(
                    (offset, timestampMicros, payload) -> {}, 1, Duration.ofHours(1)))
        .hasMessageContaining("internal error");
    assertThatThrownBy(() -> producer.appendRecordAsync(new byte[1]))
        .hasMessageContaining("closed");
  }

  @Test
  void refusesToWaitForAnIncompleteFutureInAListener() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    CompletableFuture<AppendResult> completed = producer.appendRecordAsync(new byte[1]);
    completed.join();
    List<ThrowingCallable> waits =
        List.of(
            () -> producer.appendRecordAsync(new byte[1]).join(),
            () -> producer.appendRecordAsync(new byte[1]).get(),
            () -> producer.appendRecordAsync(new byte[1]).get(1, TimeUnit.HOURS),
            () -> producer.appendRecordAsync(new byte[1]).thenApply(String::valueOf).join(),
            () -> client.getEndOffsetAsync(ScriptedStream.NAME).join(),
            () -> client.getAdmin().listStreamsAsync().join(),
            () -> producer.closeAsync().join(),
            () -> client.closeAsync().join());
    CompletableFuture<Void> assertions =
        CompletableFuture.runAsync(
            () -> {
              assertThat(completed.join()).isEqualTo(new Committed(0));
              for (ThrowingCallable wait : waits) {
                assertThatThrownBy(wait)
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("on the event loop");
              }
            },
            listener.nextCommitTask::set);

    producer.tryAppendRecord(ByteBuffer.allocate(1), 0);

    assertThat(assertions).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void reportsTheBlockedCallbackInsteadOfHangingInClose() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    Semaphore semaphore = new Semaphore(0);
    listener.nextCommitTask.set(semaphore::acquireUninterruptibly);
    producer.tryAppendRecord(ByteBuffer.allocate(1), 0);
    Awaitility.await().until(semaphore::hasQueuedThreads);

    Throwable error = catchThrowable(client::close);
    semaphore.release();

    assertThat(error)
        .hasMessageContaining("a callback has blocked the client's event loop")
        .hasStackTraceContaining("CountingListener.handleCommitted");
  }

  @Test
  @ExpectedToFail(
      value = "Listeners run on the client's only thread",
      withExceptions = AssertionError.class)
  void commitsOtherProducersWritesWhileAListenerBlocks() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    Producer other = client.openProducer(ScriptedStream.NAME, "other");
    Semaphore semaphore = new Semaphore(0);
    listener.nextCommitTask.set(semaphore::acquireUninterruptibly);
    producer.tryAppendRecord(ByteBuffer.allocate(1), 0);
    Awaitility.await().until(semaphore::hasQueuedThreads);

    try {
      assertThat(other.appendRecordAsync(new byte[1])).succeedsWithin(Duration.ofSeconds(5));
    } finally {
      semaphore.release();
    }
  }

  @Test
  void reportsACallbackBlockedInTheLoggerWhenAnotherProducerCloses() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    Producer other = client.openProducer(ScriptedStream.NAME, "other");
    Semaphore semaphore = new Semaphore(0);
    var appender =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            semaphore.acquireUninterruptibly();
            semaphore.release();
          }
        };
    appender.start();
    Logger logger = (Logger) LoggerFactory.getLogger("io.orderbus.client");
    logger.setLevel(Level.WARN);
    logger.addAppender(appender);

    try {
      listener.nextCommitTask.set(() -> logger.error("a listener logs its result"));
      producer.tryAppendRecord(ByteBuffer.allocate(1), 0);
      Awaitility.await().until(semaphore::hasQueuedThreads);

      assertThat(threads.submit(() -> catchThrowable(other::close)))
          .succeedsWithin(Duration.ofSeconds(40), InstanceOfAssertFactories.THROWABLE)
          .hasMessageContaining("a callback has blocked the client's event loop");
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(null);
      semaphore.release();
    }
  }

  @Test
  void callsNoOtherListenerDuringASlowCall() {
    CountingListener otherListener = new CountingListener();
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    Producer other = client.openProducer(ScriptedStream.NAME, "other", otherListener);
    CompletableFuture<Long> concurrentCallCount = new CompletableFuture<>();
    listener.nextCommitTask.set(
        () -> {
          other.tryAppendRecord(ByteBuffer.allocate(1), 0);
          // The thread stays RUNNABLE, as it does while it is descheduled.
          long startNanos = System.nanoTime();
          while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(3)) {
            Thread.onSpinWait();
          }
          concurrentCallCount.complete(otherListener.committedCount.get());
        });

    producer.tryAppendRecord(ByteBuffer.allocate(1), 0);

    assertThat(concurrentCallCount.join()).isZero();
    Awaitility.await().until(() -> otherListener.committedCount.get() == 1);
    assertThat(otherListener.eventLoopThread).isSameAs(listener.eventLoopThread);
  }

  @Test
  void runsSlowDependentsOfFuturesInOrderOnOneThread() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    Set<Thread> callbackThreads = ConcurrentHashMap.newKeySet();
    List<Integer> finishedIndexes = new CopyOnWriteArrayList<>();
    // On the event loop, so that each future is still incomplete when it gets its dependent.
    listener.nextCommitTask.set(
        () -> {
          for (int index : List.of(0, 1, 2)) {
            producer
                .appendRecordAsync(new byte[1])
                .thenRun(
                    () -> {
                      callbackThreads.add(Thread.currentThread());
                      sleepMillis(1000 - 500 * index);
                      finishedIndexes.add(index);
                    });
          }
        });

    producer.tryAppendRecord(ByteBuffer.allocate(1), 0);

    Awaitility.await().until(() -> finishedIndexes.size() == 3);
    assertThat(callbackThreads).containsExactly(listener.eventLoopThread);
    assertThat(finishedIndexes).containsExactly(0, 1, 2);
  }

  @Test
  void boundsThePendingFuturesWhileTheirDependentsAreSlow() {
    client.close();
    client =
        OrderbusClient.builder()
            .bootstrap(stream.brokers.get(0).info.address().toString())
            .writeTimeout(Duration.ofSeconds(30))
            .producerQueueBytes(4 << 20)
            .build();
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway");
    Thread appendingThread = Thread.currentThread();
    byte[] payload = new byte[4 << 10];
    AtomicLong pendingCount = new AtomicLong();
    long maxPendingCount = 0;

    for (int index = 0; index < 6000; index++) {
      maxPendingCount = Math.max(maxPendingCount, pendingCount.incrementAndGet());
      producer
          .appendRecordAsync(payload)
          .thenRun(
              () -> {
                sleepMillis(Thread.currentThread().equals(appendingThread) ? 0 : 1);
                pendingCount.decrementAndGet();
              });
    }

    // The queue of 4 MiB, the send window of 2 MiB, and one batch beyond it.
    assertThat(maxPendingCount * payload.length).isLessThan(8 << 20);
  }

  @Test
  void acceptsOnlyOneRingOfFuturesWhileTheEventLoopIsBusy() {
    client.close();
    client =
        OrderbusClient.builder()
            .bootstrap(stream.brokers.get(0).info.address().toString())
            .writeTimeout(Duration.ofSeconds(4))
            .build();
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    Semaphore semaphore = new Semaphore(0);
    listener.nextCommitTask.set(semaphore::acquireUninterruptibly);
    producer.tryAppendRecord(ByteBuffer.allocate(1), 0);
    Awaitility.await().until(semaphore::hasQueuedThreads);
    byte[] payload = new byte[4 << 10];

    try {
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < WriteRing.CAPACITY_BYTES / payload.length; index++) {
                  producer.appendRecordAsync(payload);
                }
              })
          .hasMessageContaining("has a full queue");
    } finally {
      semaphore.release();
    }
  }

  @Test
  void wakesWaitingPollOnClose() {
    StreamReader reader = client.openReader(ScriptedStream.NAME, 0);
    RecordHandler handler = (offset, timestampMicros, payload) -> {};
    assertThat(reader.pollRecords(handler, 1, Duration.ofMillis(10))).isZero();

    CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS).execute(client::close);
    assertThatThrownBy(() -> reader.pollRecords(handler, 1, Duration.ofHours(1)))
        .hasMessage("the client is closed");
  }

  @Test
  void allocatesNothingPerRecordOnTheAppendingThread() {
    Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
    ByteBuffer payload = ByteBuffer.allocateDirect(200);
    int recordCount = 5000;
    long allocatedBytes = 0;
    for (int index = -100; index < recordCount; index++) {
      // Each record finds the event loop idle, and wakes it.
      waitUntilCommitted(index + 100);
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      producer.tryAppendRecord(payload, index);
      allocatedBytes += index < 0 ? 0 : THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }

    System.out.printf("appending thread: %d bytes for %d records%n", allocatedBytes, recordCount);
    assertThat(allocatedBytes).isLessThan(recordCount);
  }

  @Test
  void allocatesNothingPerRecordOnTheEventLoop() {
    // The paranoid level of the other tests allocates a stack trace for each access to a buffer.
    ResourceLeakDetector.Level level = ResourceLeakDetector.getLevel();
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    try {
      client.close();
      client = buildClient();
      Producer producer = client.openProducer(ScriptedStream.NAME, "gateway", listener);
      appendBursts(producer, 20);
      long threadId = listener.eventLoopThread.getId();
      long startBytes = THREADS.getThreadAllocatedBytes(threadId);
      long recordCount = appendBursts(producer, 50);
      long allocatedBytes = THREADS.getThreadAllocatedBytes(threadId) - startBytes;

      // What remains is per message. One object per record would take at least 16 bytes.
      System.out.printf("event loop: %d bytes for %d records%n", allocatedBytes, recordCount);
      assertThat(allocatedBytes).isLessThan(4 * recordCount);
    } finally {
      ResourceLeakDetector.setLevel(level);
    }
  }

  /** Returns the record count. Each burst is appended on the event loop, so it is coalesced. */
  private long appendBursts(Producer producer, int burstCount) {
    ByteBuffer payload = ByteBuffer.allocateDirect(200);
    int recordsPerBurst = 10_000;
    for (int burst = 0; burst < burstCount; burst++) {
      long expectedCount = listener.committedCount.get() + recordsPerBurst + 1;
      listener.nextCommitTask.set(
          () -> {
            for (int index = 0; index < recordsPerBurst; index++) {
              producer.tryAppendRecord(payload, index);
            }
          });
      producer.tryAppendRecord(payload, 0);
      waitUntilCommitted(expectedCount);
    }
    return (long) burstCount * recordsPerBurst;
  }

  private OrderbusClient buildClient() {
    return OrderbusClient.builder()
        .bootstrap(stream.brokers.get(0).info.address().toString())
        .writeTimeout(Duration.ofSeconds(30))
        .build();
  }

  private static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  private static ByteBuffer createPayload(int threadIndex, int index) {
    byte[] bytes = new byte[5 + index % 997];
    Arrays.fill(bytes, (byte) index);
    return ByteBuffer.wrap(bytes).put(0, (byte) threadIndex).putInt(1, index);
  }

  /** Retries on backpressure. Returns false once the producer is closed. */
  private static boolean appendRecord(Producer producer, ByteBuffer payload) {
    AppendStatus status;
    while ((status = producer.tryAppendRecord(payload, 0)) == AppendStatus.BACKPRESSURE) {
      LockSupport.parkNanos(100_000);
    }
    return status == AppendStatus.ACCEPTED;
  }

  private void waitUntilCommitted(long recordCount) {
    while (listener.committedCount.get() < recordCount) {
      assertThat(listener.failedCount).hasValue(0);
      LockSupport.parkNanos(100_000);
    }
  }
}
