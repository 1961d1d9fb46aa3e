package io.orderbus.rig.plan;

import io.orderbus.rig.workload.Selector;
import io.orderbus.rig.workload.Selector.Role;
import io.orderbus.rig.workload.StreamGroup;
import io.orderbus.rig.workload.StreamGroup.ReaderSet;
import io.orderbus.rig.workload.Workload;
import io.orderbus.rig.workload.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns clients to workers. Faults act on whole processes, so two clients share a worker unless
 * they are in different zones or shards, or some fault's selector can match one without the other.
 */
final class LoadPlanner {
  private static final String SHARED_WORKER = "clients";
  private static final double ORDER_COUNT_MARGIN = 1.1;
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final Workload workload;
  private final double rateFactor;
  private final int shardCount;
  private final List<Selector> selectors;
  private final Map<String, WorkerPlan> workersByName = new LinkedHashMap<>();

  /** The shard of each stream, by stream number. */
  private final List<Integer> shardsByStream = new ArrayList<>();

  LoadPlanner(Workload workload, double rateFactor, int shardCount) {
    this.workload = workload;
    this.rateFactor = rateFactor;
    this.shardCount = shardCount;
    this.selectors =
        workload.faults().stream()
            .flatMap(
                fault -> Stream.concat(Stream.of(fault.target()), Stream.ofNullable(fault.peer())))
            .toList();
  }

  LoadPlan createPlan() {
    List<StreamPlan> streams = new ArrayList<>();
    double[] shardLoads = new double[shardCount];
    for (int groupIndex = 0; groupIndex < workload.streamGroups().size(); groupIndex++) {
      StreamGroup group = workload.streamGroups().get(groupIndex);
      for (double share : computeZipfShares(group.count(), group.zipfExponent())) {
        double ordersPerSecond = group.ordersPerSecond() * rateFactor * share;
        int shard = findLeastLoadedShard(shardLoads);
        shardLoads[shard] += group.getBytesPerSecond() * share;
        shardsByStream.add(shard);
        streams.add(planStream(streams.size(), groupIndex, ordersPerSecond));
      }
    }
    return new LoadPlan(workload, rateFactor, streams, List.copyOf(workersByName.values()));
  }

  private StreamPlan planStream(int stream, int groupIndex, double ordersPerSecond) {
    StreamGroup group = workload.streamGroups().get(groupIndex);
    SplittableRandom random = new SplittableRandom(SeededHash.computeHash(workload.seed(), stream));
    List<ProducerPlan> producers = planProducers(stream, group, ordersPerSecond, random);
    WorkerPlan finalWorker = producers.get(stream % producers.size()).worker();
    return new StreamPlan(
        stream,
        group,
        new Payloads(random.nextLong(), group),
        producers,
        planMatchers(stream, groupIndex),
        planReaders(stream, group, ordersPerSecond * (1 + group.getOutputsPerOrder())),
        new ReaderPlan("final-reader", workload.durationNanos(), 0, UNLIMITED, false, finalWorker));
  }

  private List<ProducerPlan> planProducers(
      int stream, StreamGroup group, double ordersPerSecond, SplittableRandom random) {
    int producerCount = group.producerCounts().values().stream().mapToInt(Integer::intValue).sum();
    List<Double> shares =
        new ArrayList<>(computeZipfShares(producerCount, group.producerZipfExponent()));
    Collections.shuffle(shares, random);
    String workerKind = SHARED_WORKER;
    if (hasSelector(Role.PRODUCER, stream)) {
      workerKind = "producers-" + stream;
    } else if (hasSelector(Role.PRODUCER, null)) {
      workerKind = "producers";
    }
    List<ProducerPlan> producers = new ArrayList<>();
    for (Zone zone : Zone.values()) {
      for (int gateway = 0; gateway < group.producerCounts().getOrDefault(zone, 0); gateway++) {
        int index = producers.size();
        double rate = ordersPerSecond * shares.get(index);
        long maxOrderCount = estimateMaxOrderCount(group, rate);
        producers.add(
            new ProducerPlan(
                index,
                gateway,
                rate,
                maxOrderCount,
                random.nextLong(),
                getWorker(
                    gateway >= WorkerPlan.MAX_ORDINARY_CLIENT_COUNT
                            && workerKind.equals(SHARED_WORKER)
                        ? WorkerPlan.MANY_CLIENTS_KIND
                        : workerKind,
                    stream,
                    zone)));
      }
    }
    return producers;
  }

  private long estimateMaxOrderCount(StreamGroup group, double ordersPerSecond) {
    double seconds = (workload.warmupNanos() + workload.durationNanos()) / 1e9;
    return (long)
        (ORDER_COUNT_MARGIN * ordersPerSecond * Collections.max(group.ramp().values()) * seconds);
  }

  /** Matchers of one group that share both workers always fail over together. */
  private List<ReaderPlan> planMatchers(int stream, int groupIndex) {
    StreamGroup.Matcher matcher = workload.streamGroups().get(groupIndex).matcher();
    int instanceCount = matcher == null ? 0 : matcher.standbyTimeoutNanos() == null ? 1 : 2;
    List<ReaderPlan> matchers = new ArrayList<>();
    for (int instance = 0; instance < instanceCount; instance++) {
      String name = instance == 0 ? "matcher" : "standby";
      String workerKind = SHARED_WORKER;
      if (hasSelector(Role.MATCHER, stream)) {
        workerKind = name + "-" + stream;
      } else if (hasSelector(Role.MATCHER, null)) {
        workerKind = name + "s-" + groupIndex;
      }
      WorkerPlan worker = getWorker(workerKind, stream, Zone.A.plus(stream + instance));
      matchers.add(new ReaderPlan(name, -workload.warmupNanos(), 0, UNLIMITED, false, worker));
    }
    return matchers;
  }

  private List<ReaderPlan> planReaders(int stream, StreamGroup group, double recordsPerSecond) {
    List<ReaderPlan> readers = new ArrayList<>();
    for (ReaderSet set : group.readerSets()) {
      double maxRate = set.speed() == UNLIMITED ? UNLIMITED : set.speed() * recordsPerSecond;
      for (Zone zone : Zone.values()) {
        for (int i = 0; i < set.readerCounts().getOrDefault(zone, 0); i++) {
          WorkerPlan worker =
              getWorker(
                  set.hasOwnClients() ? WorkerPlan.MANY_CLIENTS_KIND : SHARED_WORKER, stream, zone);
          String name = "reader-" + readers.size();
          readers.add(
              new ReaderPlan(
                  name, set.startNanos(), set.lagNanos(), maxRate, set.hasOwnClients(), worker));
        }
      }
    }
    return readers;
  }

  private boolean hasSelector(Role role, @Nullable Integer stream) {
    return selectors.stream()
        .anyMatch(selector -> selector.role() == role && Objects.equals(selector.stream(), stream));
  }

  private WorkerPlan getWorker(String kind, int stream, Zone zone) {
    String shardSuffix = shardCount == 1 ? "" : Integer.toString(shardsByStream.get(stream) + 1);
    return workersByName.computeIfAbsent(
        kind + "-" + zone + shardSuffix, name -> new WorkerPlan(workersByName.size(), name, zone));
  }

  private static int findLeastLoadedShard(double[] shardLoads) {
    return IntStream.range(0, shardLoads.length)
        .boxed()
        .min(Comparator.comparingDouble(shard -> shardLoads[shard]))
        .orElseThrow();
  }

  private static List<Double> computeZipfShares(int count, double exponent) {
    double total = IntStream.rangeClosed(1, count).mapToDouble(k -> Math.pow(k, -exponent)).sum();
    return IntStream.rangeClosed(1, count).mapToObj(k -> Math.pow(k, -exponent) / total).toList();
  }
}
