package io.orderbus.rig.history;

import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.ReaderPlan;
import io.orderbus.rig.plan.RecordId;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Selector;
import io.orderbus.rig.workload.WorkloadParser;
import io.orderbus.rig.workload.Zone;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Writes a history directly, with no bus. Times are in milliseconds. */
public final class SyntheticRun {
  public static final long MILLISECOND = 1_000_000;

  private static final Map<String, Zone> SERVER_ZONES =
      Map.of("server-a", Zone.A, "server-b", Zone.B, "server-c", Zone.C);

  private final LoadPlan plan;
  private final HistoryFiles files;
  private final List<AppliedFault> faults = new ArrayList<>();
  private final Map<Integer, List<OrderLog>> orderLogs = new HashMap<>();
  private final Map<String, DeliveryLog> deliveryLogs = new HashMap<>();

  public SyntheticRun(Path directory, String workloadYaml) {
    plan = LoadPlan.create(WorkloadParser.parseText(workloadYaml), 1);
    files = new HistoryFiles(directory);
  }

  public StreamPlan getStream(int stream) {
    return plan.streams().get(stream);
  }

  public OrderLog getOrders(int stream, int producer) {
    return orderLogs
        .computeIfAbsent(stream, _ -> files.openOrderLogs(getStream(stream)))
        .get(producer);
  }

  /** Records a sent order, and returns its {@link RecordId}. */
  public long sendOrder(int stream, int producer, long scheduledMillis) {
    long nanos = scheduledMillis * MILLISECOND;
    return RecordId.encodeOrder(producer, getOrders(stream, producer).addSentOrder(nanos, nanos));
  }

  public void answerOrder(int stream, long id, long outcome, long timeMillis) {
    getOrders(stream, RecordId.getProducerIndex(id))
        .recordOutcome(RecordId.getOrderIndex(id), outcome, timeMillis * MILLISECOND);
  }

  public void answerUnknown(int stream, long id, long timeMillis) {
    getOrders(stream, RecordId.getProducerIndex(id))
        .recordUnknown(RecordId.getOrderIndex(id), timeMillis * MILLISECOND);
  }

  public DeliveryLog getDeliveries(int stream, ReaderPlan reader) {
    return deliveryLogs.computeIfAbsent(
        stream + reader.name(),
        _ -> {
          DeliveryLog deliveries = files.openDeliveryLog(getStream(stream), reader);
          deliveries.recordStartOffset(0);
          return deliveries;
        });
  }

  /** Delivers {@code ids} at consecutive offsets from {@code firstOffset}. */
  public void deliverRecords(
      int stream, ReaderPlan reader, long timeMillis, long firstOffset, long... ids) {
    DeliveryLog deliveries = getDeliveries(stream, reader);
    for (int index = 0; index < ids.length; index++) {
      deliveries.addRecord(firstOffset + index, ids[index]);
    }
    deliveries.completeRun(timeMillis * MILLISECOND);
  }

  public OutputLog openOutputs(int stream, int matcher) {
    return files.openOutputLog(getStream(stream), getStream(stream).matchers().get(matcher));
  }

  /** Cuts {@code zone}, with its server and its shared worker, from everything else. */
  public void cutZone(Zone zone, long fromMillis, long toMillis) {
    addFault(
        Fault.Action.CUT,
        fromMillis,
        toMillis,
        Set.of("server-" + zone, "clients-" + zone),
        Set.of(
            "server-" + zone.plus(1),
            "server-" + zone.plus(2),
            "clients-" + zone.plus(1),
            "clients-" + zone.plus(2)));
  }

  /** Pauses the shared worker of {@code zone}. */
  public void pauseClients(Zone zone, long fromMillis, long toMillis) {
    addFault(Fault.Action.PAUSE, fromMillis, toMillis, Set.of("clients-" + zone), Set.of());
    plan.workers().stream()
        .filter(worker -> worker.zone() == zone)
        .forEach(worker -> files.recordWorkerStart(worker, toMillis * MILLISECOND));
  }

  public void addFault(
      Fault.Action action, long fromMillis, long toMillis, Set<String> targets, Set<String> peers) {
    long fromNanos = fromMillis * MILLISECOND;
    Fault fault =
        new Fault(
            fromNanos,
            null,
            action,
            new Selector(null, null, null, null, fromNanos),
            null,
            false,
            0,
            0,
            Fault.Disk.SAME);
    faults.add(new AppliedFault(fault, fromNanos, toMillis * MILLISECOND, targets, peers));
  }

  public RunHistory getHistory() {
    return new RunHistory(
        "synthetic.yaml", "none", plan, files, new FaultTimeline(faults, SERVER_ZONES), List.of());
  }
}
