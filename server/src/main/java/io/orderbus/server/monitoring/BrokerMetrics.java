package io.orderbus.server.monitoring;

import io.orderbus.broker.BrokerNode;
import io.orderbus.protocol.statistics.ClientStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.BrokerStatistics;
import io.orderbus.protocol.statistics.ReaderStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Acknowledgements;
import io.orderbus.transport.EventLoop;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Converts a broker's statistics to metrics; see docs/monitoring.md. */
final class BrokerMetrics {
  private record Sample(
      BrokerStatistics broker,
      List<StreamStatistics> streams,
      List<ClientStatistics> clients,
      Map<String, Boolean> reachabilityByName,
      Map<String, StreamStatistics.Lag> standbyLagsByName) {}

  private final LoopQuery<Sample> query;

  BrokerMetrics(EventLoop loop, BrokerNode broker) {
    query =
        new LoopQuery<>(
            loop,
            callback -> {
              List<StreamStatistics> streams = new ArrayList<>();
              broker.collectStreamStatistics(
                  streams::addAll,
                  () ->
                      callback.accept(
                          new Sample(
                              broker.collectStatistics(),
                              streams,
                              broker.listBusiestClients(ClientMetrics.MAX_CLIENT_COUNT),
                              broker.getStreamReachability(),
                              broker.computeStandbyLags())));
            });
  }

  void addMetrics(MetricSet metrics) throws UnavailableException {
    Sample sample = query.getResult();
    addBroker(metrics, sample.broker);
    sample.clients.forEach(client -> ClientMetrics.addClient(metrics, client));
    sample.standbyLagsByName.forEach(
        (name, lag) -> addStandbyLag(metrics, metrics.getNodeLabels().add("stream", name), lag));
    sample.reachabilityByName.forEach(
        (name, reachable) ->
            metrics.addGauge(
                "orderbus_stream_owner_reachable",
                "Whether this broker is, or reaches, an owner of the stream that can commit.",
                metrics.getNodeLabels().add("stream", name),
                reachable ? 1 : 0));
    // A name can be deleted and created again between two slices. Then the newer stream counts.
    Map<String, StreamStatistics> streamsByName = new HashMap<>();
    sample.streams.forEach(
        stream ->
            streamsByName.merge(
                stream.name(),
                stream,
                BinaryOperator.maxBy(Comparator.comparingInt(StreamStatistics::streamId))));
    for (StreamStatistics stream : streamsByName.values()) {
      Labels labels = metrics.getNodeLabels().add("stream", stream.name());
      if (stream.owned()) {
        addOwnedStream(metrics, labels, stream);
        addNamedReaders(metrics, labels, stream);
      }
      if (stream.producerCount() > 0 || stream.acknowledgements().recordCount() > 0) {
        addProducers(metrics, labels, stream);
      }
      if (stream.readerCount() > 0) {
        addReaders(metrics, labels, stream);
      }
    }
  }

  private static void addBroker(MetricSet metrics, BrokerStatistics broker) {
    metrics.addHistogram(
        "orderbus_ack_latency_seconds",
        "Time from a record's arrival at this broker to its acknowledgement.",
        broker.ackLatency());
    metrics.addCounter(
        "orderbus_producer_throttles",
        "Times that a producer was suspended because its batch was dropped.",
        broker.throttleCount());
    metrics.addCounter(
        "orderbus_object_store_failures",
        "Uploads and reads that failed and are retried.",
        broker.objectStoreFailureCount());
    metrics.addGauge(
        "orderbus_uncommitted_bytes",
        "Size of the uncommitted entries of the owned streams.",
        broker.uncommittedBytes());
    metrics.addGauge(
        "orderbus_client_connections",
        "Open connections of clients.",
        broker.clientConnectionCount());
    metrics.addGauge(
        "orderbus_owned_streams", "Streams that this broker owns.", broker.ownedStreamCount());
    metrics.addGauge(
        "orderbus_reachable_targets",
        "Storage targets that answer this broker's synced probes.",
        broker.reachableTargetCount());
  }

  private static void addOwnedStream(MetricSet metrics, Labels labels, StreamStatistics stream) {
    metrics.addGauge(
        "orderbus_stream_end_offset",
        "Offset after the last committed record.",
        labels,
        (double) stream.endOffset());
    metrics.addGauge(
        "orderbus_stream_offload_lag_records",
        "Committed records that are not offloaded.",
        labels,
        (double) stream.offloadLag().recordCount());
    metrics.addGauge(
        "orderbus_stream_offload_lag_seconds",
        "Age of the oldest committed record that is not offloaded.",
        labels,
        MetricSet.toSeconds(stream.offloadLag().ageMicros()));
  }

  private static void addProducers(MetricSet metrics, Labels labels, StreamStatistics stream) {
    Acknowledgements acknowledgements = stream.acknowledgements();
    metrics.addGauge(
        "orderbus_stream_producers",
        "Producers that are attached to this broker.",
        labels,
        stream.producerCount());
    metrics.addCounter(
        "orderbus_stream_acks",
        "Records that arrived at this broker and were acknowledged by it.",
        labels,
        (double) acknowledgements.recordCount());
    metrics.addCounter(
        "orderbus_stream_slow_acks",
        "Acknowledged records that took over 10 ms.",
        labels,
        (double) acknowledgements.slowCount());
  }

  private static void addReaders(MetricSet metrics, Labels labels, StreamStatistics stream) {
    metrics.addGauge(
        "orderbus_stream_readers",
        "Readers that are subscribed at this broker.",
        labels,
        stream.readerCount());
    metrics.addGauge(
        "orderbus_stream_reader_lag_records",
        "Committed records that are not sent to the slowest reader.",
        labels,
        (double) stream.readerLag().recordCount());
    metrics.addGauge(
        "orderbus_stream_reader_lag_seconds",
        "Age of the oldest record that is not sent to the slowest reader.",
        labels,
        MetricSet.toSeconds(stream.readerLag().ageMicros()));
  }

  private static void addStandbyLag(MetricSet metrics, Labels labels, StreamStatistics.Lag lag) {
    metrics.addGauge(
        "orderbus_standby_lag_records",
        "Records that the primary is known to have committed, and this standby has not.",
        labels,
        (double) lag.recordCount());
    metrics.addGauge(
        "orderbus_standby_lag_seconds",
        "Age of the newest state of the primary's stream that this standby has completely.",
        labels,
        MetricSet.toSeconds(lag.ageMicros()));
  }

  private static void addNamedReaders(MetricSet metrics, Labels labels, StreamStatistics stream) {
    for (ReaderStatistics reader : stream.namedReaders()) {
      Labels readerLabels = labels.add("reader", reader.row().name());
      metrics.addGauge(
          "orderbus_named_reader_lag_records",
          "Committed records after the named reader's committed position.",
          readerLabels,
          (double) reader.lag().recordCount());
      metrics.addGauge(
          "orderbus_named_reader_lag_seconds",
          "Age of the oldest record after the named reader's committed position.",
          readerLabels,
          MetricSet.toSeconds(reader.lag().ageMicros()));
    }
  }
}
