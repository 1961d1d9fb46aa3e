package io.orderbus.server.monitoring;

import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.EventLoop;

/** Converts a storage target's statistics to metrics; see docs/monitoring.md. */
final class TargetMetrics {
  private final LoopQuery<TargetStatistics> query;

  TargetMetrics(EventLoop loop, StorageNode target) {
    query = LoopQuery.of(loop, target::collectStatistics);
  }

  void addMetrics(MetricSet metrics) throws UnavailableException {
    TargetStatistics target = query.getResult();
    metrics.addHistogram(
        "orderbus_wal_write_seconds",
        "Duration of a synced write to the WAL.",
        target.writeLatency());
    metrics.addCounter(
        "orderbus_wal_written_bytes",
        "Bytes written to the WAL, with padding.",
        target.writtenBytes());
    metrics.addCounter(
        "orderbus_wal_write_failures",
        "Writes to the WAL that failed.",
        target.writeFailureCount());
    metrics.addGauge(
        "orderbus_wal_size_bytes", "Most space that the WAL can use.", target.walBytes());
    metrics.addGauge(
        "orderbus_wal_used_bytes",
        "WAL space that needs a trim or spill before its reuse.",
        target.walUsedBytes());
    metrics.addGauge(
        "orderbus_spill_used_bytes", "Size of the spill files.", target.spillUsedBytes());
    metrics.addGauge(
        "orderbus_spill_free_bytes",
        "Space left for spill, within spill_limit and its file system.",
        target.spillFreeBytes());
    metrics.addGauge(
        "orderbus_target_full",
        "Whether only the reserve of space is left.",
        target.hasSpace() ? 0 : 1);
  }
}
