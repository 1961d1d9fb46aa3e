package io.orderbus.rig.history;

import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.ReaderPlan;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Opens the logs in a run's history directory. A log that does not exist is created empty. */
public final class HistoryFiles {

  private final Path directory;
  private final Map<WorkerPlan, MappedTable> startTables = new ConcurrentHashMap<>();

  public HistoryFiles(Path directory) {
    this.directory = directory;
  }

  public OrderLog openOrderLog(StreamPlan stream, ProducerPlan producer) {
    return new OrderLog(
        directory, stream.getName() + "." + producer.getName(), producer.maxOrderCount());
  }

  /** Returns the logs of all producers of {@code stream}, by producer index. */
  public List<OrderLog> openOrderLogs(StreamPlan stream) {
    return stream.producers().stream().map(producer -> openOrderLog(stream, producer)).toList();
  }

  public DeliveryLog openDeliveryLog(StreamPlan stream, ReaderPlan reader) {
    return new DeliveryLog(
        directory, stream.getName() + "." + reader.name(), stream.getMaxRecordCount());
  }

  public OutputLog openOutputLog(StreamPlan stream, ReaderPlan matcher) {
    return new OutputLog(
        directory, stream.getName() + "." + matcher.name(), stream.getMaxRecordCount());
  }

  /** Returns the offset after the last order acknowledged before {@code timeNanos}, or 0. */
  public long findAcknowledgedEndOffset(StreamPlan stream, long timeNanos) {
    return openOrderLogs(stream).stream()
        .mapToLong(orders -> orders.findAcknowledgedEndOffset(timeNanos))
        .max()
        .orElse(0);
  }

  /** Records that {@code worker} began to send orders, after a start or a pause. */
  public void recordWorkerStart(WorkerPlan worker, long nowNanos) {
    openStartTable(worker).appendRow(nowNanos);
  }

  /** Returns the recorded start times of {@code worker} in increasing order. */
  public List<Long> readWorkerStarts(WorkerPlan worker) {
    MappedTable starts = openStartTable(worker);
    return LongStream.range(0, starts.getRowCount()).mapToObj(row -> starts.get(row, 0)).toList();
  }

  /** Frees the space of all logs of {@code stream}. Logs that are open must not be used again. */
  public void deleteLogs(StreamPlan stream) throws IOException {
    try (DirectoryStream<Path> logFiles =
        Files.newDirectoryStream(directory, stream.getName() + ".*")) {
      for (Path file : logFiles) {
        // A deleted file keeps its space until the garbage collector releases its mapping.
        Files.write(file, new byte[0]);
        Files.delete(file);
      }
    }
  }

  private MappedTable openStartTable(WorkerPlan worker) {
    return startTables.computeIfAbsent(
        worker, _ -> new MappedTable(directory.resolve(worker.name() + ".starts"), 1, 0));
  }
}
