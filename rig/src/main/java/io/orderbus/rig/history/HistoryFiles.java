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
  private static final int SLOTS_PER_PRODUCER = 2;
  private static final int SLOTS_PER_READER = 3;

  private final Path directory;
  private final Map<Integer, MappedLongArray> headsByStream = new ConcurrentHashMap<>();
  private final Map<WorkerPlan, MappedTable> startTables = new ConcurrentHashMap<>();

  public HistoryFiles(Path directory) {
    this.directory = directory;
  }

  public OrderLog openOrderLog(StreamPlan stream, ProducerPlan producer) {
    return new OrderLog(
        locateLogs(stream, SLOTS_PER_PRODUCER * producer.index(), producer.getName()),
        producer.maxOrderCount());
  }

  /** Returns the logs of all producers of {@code stream}, by producer index. */
  public List<OrderLog> openOrderLogs(StreamPlan stream) {
    return stream.producers().stream().map(producer -> openOrderLog(stream, producer)).toList();
  }

  public DeliveryLog openDeliveryLog(StreamPlan stream, ReaderPlan reader) {
    return new DeliveryLog(locateLogs(stream, reader), stream.getMaxRecordCount());
  }

  public OutputLog openOutputLog(StreamPlan stream, ReaderPlan matcher) {
    return new OutputLog(locateLogs(stream, matcher), stream.getMaxRecordCount());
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
    headsByStream.remove(stream.index());
    try (DirectoryStream<Path> logFiles =
        Files.newDirectoryStream(directory, stream.getName() + ".*")) {
      for (Path file : logFiles) {
        // A deleted file keeps its space until the garbage collector releases its mapping.
        Files.write(file, new byte[0]);
        Files.delete(file);
      }
    }
  }

  /** The producers' slots come first, then those of the live readers and the final reader. */
  private LogLocation locateLogs(StreamPlan stream, ReaderPlan reader) {
    List<ReaderPlan> liveReaders = stream.getLiveReaders();
    int index =
        reader.equals(stream.finalReader()) ? liveReaders.size() : liveReaders.indexOf(reader);
    return locateLogs(stream, getReaderSlotIndex(stream, index), reader.name());
  }

  private LogLocation locateLogs(StreamPlan stream, int firstSlotIndex, String clientName) {
    MappedLongArray heads = headsByStream.computeIfAbsent(stream.index(), _ -> openHeads(stream));
    return new LogLocation(heads, firstSlotIndex, directory, stream.getName() + "." + clientName);
  }

  private MappedLongArray openHeads(StreamPlan stream) {
    long slotCount = getReaderSlotIndex(stream, stream.getLiveReaders().size() + 1);
    return new MappedLongArray(
        directory.resolve(stream.getName() + ".heads"), slotCount * LogCells.HEAD_LENGTH);
  }

  private static int getReaderSlotIndex(StreamPlan stream, int readerIndex) {
    return SLOTS_PER_PRODUCER * stream.producers().size() + SLOTS_PER_READER * readerIndex;
  }

  private MappedTable openStartTable(WorkerPlan worker) {
    return startTables.computeIfAbsent(
        worker,
        _ -> {
          MappedLongArray heads =
              new MappedLongArray(directory.resolve(worker.name() + ".heads"), 0);
          return new LogLocation(heads, 0, directory, worker.name()).openTable(0, "starts", 1, 0);
        });
  }
}
