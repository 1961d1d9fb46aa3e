package io.orderbus.server.monitoring;

import io.orderbus.protocol.statistics.ClientStatistics;
import io.prometheus.metrics.model.snapshots.Labels;

/** Converts the statistics of a broker's busiest clients to metrics; see docs/monitoring.md. */
final class ClientMetrics {
  /** Bounds the series of one broker. */
  static final int MAX_CLIENT_COUNT = 100;

  private ClientMetrics() {}

  static void addClient(MetricSet metrics, ClientStatistics client) {
    Labels labels =
        metrics.getNodeLabels().add("client", client.name()).add("address", client.host());
    metrics.addGauge(
        "orderbus_client_wire_version", "The client's wire version.", labels, client.wireVersion());
    metrics.addGauge(
        "orderbus_client_producers",
        "The client's producers that are attached to this broker.",
        labels,
        client.producerCount());
    metrics.addCounter(
        "orderbus_client_append_bytes",
        "Size of the records that this broker has taken from the client.",
        labels,
        (double) client.appends().totalBytes());
    metrics.addCounter(
        "orderbus_client_read_bytes",
        "Size of the entries that this broker has delivered to the client.",
        labels,
        (double) client.reads().totalBytes());
    metrics.addCounter(
        "orderbus_client_throttles",
        "Times that a producer of the client was suspended, in an overload or for its quota.",
        labels,
        (double) client.throttleCount());
    addQuotaState(metrics, labels.add("quota", "append"), client.appends());
    addQuotaState(metrics, labels.add("quota", "replay"), client.reads());
    metrics.addGauge(
        "orderbus_client_reader_lag_records",
        "Committed records that are not sent to the client's slowest reader.",
        labels,
        (double) client.readerLag().recordCount());
    metrics.addGauge(
        "orderbus_client_reader_lag_seconds",
        "Age of the oldest record that is not sent to the client's slowest reader.",
        labels,
        MetricSet.toSeconds(client.readerLag().ageMicros()));
  }

  private static void addQuotaState(
      MetricSet metrics, Labels labels, ClientStatistics.Traffic traffic) {
    metrics.addGauge(
        "orderbus_client_at_quota",
        "Whether the client's name has used up this quota.",
        labels,
        traffic.atQuota() ? 1 : 0);
  }
}
