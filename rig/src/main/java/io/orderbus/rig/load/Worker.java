package io.orderbus.rig.load;

import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.ReaderPlan;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The clients of one worker process. One thread runs the matchers and tail readers, one the readers
 * that are behind or have their own clients, and one or two send orders.
 */
final class Worker {
  private static final long PHASE_POLL_MILLIS = 10;
  private static final long BACKGROUND_IDLE_NANOS = 1_000_000;

  // A sleep between polls adds half its length to read latency, and each wake-up costs CPU time.
  // Light workloads are meant for machines with few cores.
  private static final long TAIL_IDLE_NANOS = 20_000;
  private static final long LIGHT_LOAD_TAIL_IDLE_NANOS = 200_000;
  private static final double LIGHT_LOAD_RECORDS_PER_SECOND = 20_000;

  // At a heavy load, one sender falls behind in a burst, and the wake-ups of short sleeps take the
  // cores of the client library.
  private static final double HEAVY_LOAD_RECORDS_PER_SECOND = 500_000;
  private static final int HEAVY_LOAD_SENDER_COUNT = 2;
  private static final long HEAVY_LOAD_MIN_IDLE_NANOS = 100_000;

  /** A client library limits its open producers, so a larger gateway has several clients. */
  private static final int MAX_STREAMS_PER_CLIENT = 10_000;

  // Thousands of clients stand for as many machines, whose handshakes would not share a few cores.
  private static final long CLIENT_START_DELAY_NANOS = 20_000_000;

  private final WorkerContext context;
  private final WorkerPlan worker;
  private final Supplier<BusClient> connector;
  private final Map<String, BusClient> clientsByPurpose = new ConcurrentHashMap<>();

  Worker(LoadPlan plan, WorkerPlan worker, Path historyDirectory, Supplier<BusClient> connector) {
    this.context =
        new WorkerContext(
            plan, new RunControl(historyDirectory, plan), new HistoryFiles(historyDirectory));
    this.worker = worker;
    this.connector = connector;
  }

  /** Runs until the session ends the run, and throws if a task fails. */
  void run() throws InterruptedException, ExecutionException {
    RunControl control = context.control();
    List<TaskLoop> loops = createLoops();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("load-", 0).factory())) {
      List<Future<?>> runs = loops.stream().<Future<?>>map(threads::submit).toList();
      try {
        while (runs.stream().noneMatch(Future::isDone)) {
          Phase phase = control.getPhase();
          if (loops.stream().allMatch(loop -> loop.hasCompleted(phase))) {
            control.markCompleted(worker, phase);
          }
          Thread.sleep(PHASE_POLL_MILLIS);
        }
      } finally {
        threads.shutdownNow();
      }
      for (Future<?> run : runs) {
        run.get();
      }
    } finally {
      clientsByPurpose.values().forEach(BusClient::close);
    }
  }

  private List<TaskLoop> createLoops() {
    LoadPlan plan = context.plan();
    boolean isHeavyLoad =
        plan.rateFactor() * plan.workload().getPeakRecordsPerSecond()
            >= HEAVY_LOAD_RECORDS_PER_SECOND;
    int senderCount = isHeavyLoad ? HEAVY_LOAD_SENDER_COUNT : 1;
    long minIdleNanos = isHeavyLoad ? HEAVY_LOAD_MIN_IDLE_NANOS : 0;
    List<List<OrderProducer>> producersBySender =
        Stream.<List<OrderProducer>>generate(ArrayList::new).limit(senderCount).toList();
    List<Task> tailTasks = new ArrayList<>();
    List<Task> backgroundTasks = new ArrayList<>();
    List<Task> finalReaders = new ArrayList<>();
    for (StreamPlan stream : plan.streams()) {
      for (ProducerPlan producer : stream.producers()) {
        if (producer.worker().equals(worker)) {
          BusClient client =
              getClient(
                  "gateway-%d-%d"
                      .formatted(producer.gatewayIndex(), stream.index() / MAX_STREAMS_PER_CLIENT));
          producersBySender
              .get(producer.gatewayIndex() % senderCount)
              .add(new OrderProducer(context, client, stream, producer));
        }
      }
      addReaderTasks(stream, tailTasks, backgroundTasks);
      if (stream.finalReader().worker().equals(worker)) {
        finalReaders.add(
            new ReaderTask(context, this::getBackgroundClient, stream, stream.finalReader()));
      }
    }
    backgroundTasks.add(new FinalReadTask(finalReaders));
    long tailIdleNanos =
        tailTasks.isEmpty()
            ? BACKGROUND_IDLE_NANOS
            : plan.getRecordsPerSecond() < LIGHT_LOAD_RECORDS_PER_SECOND
                ? LIGHT_LOAD_TAIL_IDLE_NANOS
                : Math.max(TAIL_IDLE_NANOS, minIdleNanos);
    List<TaskLoop> loops = new ArrayList<>();
    loops.add(new TaskLoop(context.control(), tailTasks, () -> tailIdleNanos));
    loops.add(new TaskLoop(context.control(), backgroundTasks, () -> BACKGROUND_IDLE_NANOS));
    WorkerStartRecorder startRecorder =
        new WorkerStartRecorder(context.files(), worker, senderCount);
    for (List<OrderProducer> producers : producersBySender) {
      SenderTask sender = new SenderTask(context, worker, producers, startRecorder);
      loops.add(
          new TaskLoop(
              context.control(),
              List.of(sender),
              () -> Math.max(sender.getIdleNanos(), minIdleNanos)));
    }
    return loops;
  }

  private void addReaderTasks(StreamPlan stream, List<Task> tailTasks, List<Task> backgroundTasks) {
    Supplier<BusClient> tailClient = () -> getClient("tail");
    for (ReaderPlan reader : stream.getLiveReaders()) {
      if (!reader.worker().equals(worker)) {
        continue;
      }
      if (reader.hasOwnClient()) {
        BusClient client = getClient(stream.getName() + "-" + reader.name());
        ReaderTask task = new ReaderTask(context, () -> client, stream, reader);
        // This starts its open, so that the opens are as far apart as the clients' starts.
        task.pollWork(context.control().getPhase());
        backgroundTasks.add(task);
        continue;
      }
      if (!reader.isTailReader()) {
        backgroundTasks.add(new ReaderTask(context, this::getBackgroundClient, stream, reader));
        continue;
      }
      ReaderTask task = new ReaderTask(context, tailClient, stream, reader);
      tailTasks.add(task);
      int matcherIndex = stream.matchers().indexOf(reader);
      if (matcherIndex >= 0 && stream.group().getOutputsPerOrder() > 0) {
        tailTasks.add(
            new MatcherTask(context, tailClient.get(), stream, matcherIndex, task.getDeliveries()));
      }
    }
  }

  private BusClient getBackgroundClient() {
    return getClient("background");
  }

  private BusClient getClient(String purpose) {
    return clientsByPurpose.computeIfAbsent(purpose, _ -> startClient());
  }

  private BusClient startClient() {
    if (clientsByPurpose.size() >= WorkerPlan.MAX_ORDINARY_CLIENT_COUNT) {
      LockSupport.parkNanos(CLIENT_START_DELAY_NANOS);
    }
    return connector.get();
  }
}
