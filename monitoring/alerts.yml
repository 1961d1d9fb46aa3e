# Prometheus rules for orderbus; see docs/monitoring.md. They expect the job name "orderbus", and a scrape and
# evaluation interval of at most 15 s. Each aggregates over instances, so it survives a change of owner or leader.
groups:
  - name: orderbus
    rules:
      - record: orderbus:ack_latency_seconds:p99
        expr: histogram_quantile(0.99, sum by (cluster_id, zone, le) (rate(orderbus_ack_latency_seconds_bucket[1m])))

      - record: orderbus:ack_latency_seconds:p9999
        expr: histogram_quantile(0.9999, sum by (cluster_id, zone, le) (rate(orderbus_ack_latency_seconds_bucket[1m])))

      # Exists only while a target's spill grows.
      - record: orderbus:spill_seconds_until_full
        expr: |
          max by (cluster_id, zone, node) (
            orderbus_spill_free_bytes / (deriv(orderbus_spill_used_bytes[1m]) > 0))

      # Without a leading controller, the brokers' view counts.
      - record: orderbus:stream_available
        expr: |
          max by (cluster_id, stream) (orderbus_stream_available)
            or max by (cluster_id, stream) (orderbus_stream_owner_reachable)

      - alert: OrderbusStreamsUnavailable
        expr: count by (cluster_id) (orderbus:stream_available == 0)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} streams of {{ $labels.cluster_id }} cannot commit."
          streams: >-
            {{ range $index, $sample := printf "orderbus:stream_available{cluster_id=%q} == 0" $labels.cluster_id
            | query | sortByLabel "stream" }}{{ if lt $index 20 }}{{ if $index }}, {{ end }}{{ $sample.Labels.stream
            }}{{ end }}{{ end }}
          action: "`orderbus cluster status` says what they wait for."

      # The other critical rules need a current series of some node. The last term needs no earlier one either.
      - alert: OrderbusClusterUnreachable
        expr: |
          (group by (cluster_id) (last_over_time(orderbus_node_ready[1d])) unless on (cluster_id) orderbus_node_ready)
            or on () (max(up{job="orderbus"}) == 0)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: 'No node of {{ or $labels.cluster_id "orderbus" }} can be scraped, so the cluster may be down.'
          action: Check the nodes, their certificates and the right of Prometheus. For a retired cluster, silence this for a day.

      # Any node proves that the cluster exists, so this also fires when no controller can be scraped.
      - alert: OrderbusNoControllerQuorum
        expr: group by (cluster_id) (orderbus_node_ready) unless on (cluster_id) (orderbus_controller_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The controllers of {{ $labels.cluster_id }} have no leader, so there is no failover."
          action: "`orderbus cluster status` says which controller to start."

      - alert: OrderbusNodeDown
        expr: max by (cluster_id, node) (orderbus_cluster_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down."
          action: Start it, or restore the network to it.

      # From each node's own metrics, so it needs no controller.
      - alert: OrderbusNodeProblem
        expr: max by (cluster_id, node, kind) (orderbus_node_problems{verdict!="healthy", kind!="clock_skew"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.kind }}."
          action: "`orderbus cluster status` gives the cause and the action."

      # A node reports a jump of any length for 20 s, so one sample of it is enough.
      - alert: OrderbusClockSkew
        expr: max by (cluster_id, node) (max_over_time(orderbus_node_problems{kind="clock_skew"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} was wrong within the last 5 minutes."
          action: Correct the machine's time synchronization.

      # Covers the problems that have no rule of their own.
      - alert: OrderbusClusterUnhealthy
        expr: max by (cluster_id) (orderbus_cluster_health{verdict="healthy"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cluster_id }} has not been healthy for 5 minutes."
          action: "`orderbus cluster status` gives the cause and the action."

      - alert: OrderbusScrapeFailing
        expr: up{job="orderbus"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped, so its alerts cannot fire."
          action: Check the process, the network to it, and the certificate of Prometheus.

      - alert: OrderbusStreamsUnderReplicated
        expr: count by (cluster_id) (max by (cluster_id, stream) (orderbus_stream_replicas) < 3)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} streams of {{ $labels.cluster_id }} are stored in fewer than three zones."
          action: Provide a storage target with space in each zone. Another failure can stop these streams.

      - alert: OrderbusAckLatencyHigh
        expr: orderbus:ack_latency_seconds:p99 > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Ack p99 in zone {{ $labels.zone }} is {{ $value | humanizeDuration }}."
          action: Check orderbus_wal_write_seconds, the network between the zones, and the brokers' CPU.

      - alert: OrderbusAckTailLatencyHigh
        expr: orderbus:ack_latency_seconds:p9999 > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Ack p99.99 in zone {{ $labels.zone }} is {{ $value | humanizeDuration }}."
          action: Look for repeated stalls of a disk, a machine or the network.

      # A slow stream that is too small to move its zone's p99. While that is high too, one alert is enough.
      - alert: OrderbusStreamAckLatencyHigh
        expr: |
          sum by (cluster_id, stream) (rate(orderbus_stream_slow_acks_total[1m]))
            / sum by (cluster_id, stream) (rate(orderbus_stream_acks_total[1m])) > 0.01
          unless on (cluster_id) orderbus:ack_latency_seconds:p99 > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the acks of {{ $labels.stream }} take over 10 ms."
          action: Check the load of its owner, and move the stream if that is high.

      - alert: OrderbusOffloadLagging
        expr: max by (cluster_id) (orderbus_stream_offload_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Records of {{ $labels.cluster_id }} have waited {{ $value | humanizeDuration }} for offload."
          action: Restore the object store before the targets are full.

      - alert: OrderbusStandbyLagging
        expr: max by (cluster_id) (orderbus_standby_lag_seconds) > 5
        labels: {severity: critical}
        annotations:
          summary: "The standby of {{ $labels.cluster_id }} is {{ $value | humanizeDuration }} behind its primary."
          action: Run `orderbus cluster status` on the standby. The loss of the primary would now lose that much.

      - alert: OrderbusSpillFilling
        expr: orderbus:spill_seconds_until_full < 1800
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The spill of {{ $labels.node }} is full in {{ $value | humanizeDuration }}."
          action: Restore the object store, or add space. Writes are rejected once two zones are full.

      - alert: OrderbusTargetFull
        expr: max by (cluster_id, zone, node) (orderbus_target_full) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has no space for new records."
          action: Restore the object store, or add space. Writes are rejected once two zones are full.

      - alert: OrderbusWalWritesFailing
        expr: sum by (cluster_id, zone, node) (increase(orderbus_wal_write_failures_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Writes to the WAL of {{ $labels.node }} have failed."
          action: Read its log, and replace the disk if it is failing.

      # A reader that replays history is behind too, but its lag shrinks.
      - alert: OrderbusReaderLagging
        expr: |
          max by (cluster_id, stream) (
            orderbus_stream_reader_lag_seconds > 5 and deriv(orderbus_stream_reader_lag_seconds[1m]) >= 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A reader of {{ $labels.stream }} is {{ $value | humanizeDuration }} behind, and not catching up."
          action: Check that the application polls fast enough.

      # The lag of a named reader counts from its last commit, so it also grows while it is blocked or dead.
      - alert: OrderbusNamedReaderLagging
        expr: |
          max by (cluster_id, stream, reader) (
            orderbus_named_reader_lag_seconds > 60 and deriv(orderbus_named_reader_lag_seconds[1m]) >= 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Reader {{ $labels.reader }} of {{ $labels.stream }} is {{ $value | humanizeDuration }} behind, and not catching up."
          action: Check that the application runs and commits. If it is retired, run orderbus reader delete.

      # A failure and the return of a broker take two changes. A rolling restart can take up to six.
      - alert: OrderbusOwnerChangesFrequent
        expr: |
          max by (cluster_id, stream) (orderbus_stream_epoch)
            - min by (cluster_id, stream) (min_over_time(orderbus_stream_epoch[10m])) > 6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.stream }} has changed its owner {{ $value }} times in 10 minutes."
          action: Look for brokers that pause or restart, and for a flapping network.

      - alert: OrderbusCertificateExpiring
        expr: min by (cluster_id, zone, node) (orderbus_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in less than 30 days."
          action: Renew it. The node loads the new one without a restart.

      - alert: OrderbusCertificateExpiring
        expr: min by (cluster_id, zone, node) (orderbus_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in less than 7 days."
          action: Renew it. The node loads the new one without a restart.
