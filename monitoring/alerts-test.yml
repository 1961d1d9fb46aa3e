# promtool test rules monitoring/alerts-test.yml
# Most cases query ALERTS, which also shows that no other alert fires. Samples are 15 s apart.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster with one failover and a change of leader raises nothing
    interval: 15s
    input_series:
      - {series: 'up{job="orderbus", instance="a:1"}', values: 1x10 0x3 1x30}
      - {series: 'up{job="orderbus", instance="b:1"}', values: 1x45}
      - {series: 'orderbus_node_ready{cluster_id="v", node="broker-a"}', values: 1x45}
      - {series: 'orderbus_controller_leader{cluster_id="v", instance="a:1"}', values: 1x10 stale}
      - {series: 'orderbus_controller_leader{cluster_id="v", instance="b:1"}', values: 0x11 1x33}
      - {series: 'orderbus_cluster_node_up{cluster_id="v", node="broker-a"}', values: 1x10 0x2 1x31}
      - {series: 'orderbus_stream_available{cluster_id="v", stream="s"}', values: 1x10 0 1x33}
      - {series: 'orderbus_stream_replicas{cluster_id="v", stream="s"}', values: 3x10 2x4 3x29}
      - {series: 'orderbus_stream_epoch{cluster_id="v", stream="s", instance="a:1"}', values: 40x10 stale}
      - {series: 'orderbus_stream_epoch{cluster_id="v", stream="s", instance="b:1"}', values: _x12 41x5 42x27}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="a", le="0.005"}', values: 0+1000x10 10500+1000x34}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="a", le="0.25"}', values: 0+1000x45}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="a", le="+Inf"}', values: 0+1000x45}
      - {series: 'orderbus_stream_acks_total{cluster_id="v", stream="s"}', values: 0+1000x45}
      - {series: 'orderbus_stream_slow_acks_total{cluster_id="v", stream="s"}', values: 0x10 500x34}
      - {series: 'orderbus_stream_offload_lag_seconds{cluster_id="v", stream="s"}', values: 5x45}
      - {series: 'orderbus_stream_reader_lag_seconds{cluster_id="v", stream="s"}', values: 0x45}
      - {series: 'orderbus_spill_used_bytes{cluster_id="v", node="storage-a"}', values: 4096x45}
      - {series: 'orderbus_spill_free_bytes{cluster_id="v", node="storage-a"}', values: 1000000x45}
      - {series: 'orderbus_target_full{cluster_id="v", node="storage-a"}', values: 0x45}
      - {series: 'orderbus_wal_write_failures_total{cluster_id="v", node="storage-a"}', values: 0x45}
      - {series: 'orderbus_certificate_expiry_timestamp_seconds{cluster_id="v", node="broker-a"}', values: 31536000x45}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[11m])', eval_time: 11m, exp_samples: []}

  - name: a node reports a lasting problem
    interval: 15s
    input_series:
      - {series: 'orderbus_node_problems{cluster_id="v", node="controller-a", kind="disk_stalled", verdict="degraded"}', values: 1x8}
      - {series: 'orderbus_node_problems{cluster_id="v", node="storage-a", kind="disk_stalled", verdict="degraded"}', values: _x3 1 stale}
    promql_expr_test:
      - expr: 'count by (alertname, node, kind) (ALERTS{alertstate="firing"})'
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="OrderbusNodeProblem", node="controller-a", kind="disk_stalled"}', value: 1}

  - name: a clock jumps for a moment, and another stays wrong
    interval: 15s
    input_series:
      - {series: 'orderbus_node_problems{cluster_id="v", node="broker-a", kind="clock_skew", verdict="degraded"}', values: _ 1 stale}
      - {series: 'orderbus_node_problems{cluster_id="v", node="broker-b", kind="clock_skew", verdict="degraded"}', values: 1x30}
    promql_expr_test:
      - expr: 'count by (alertname, node) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="OrderbusClockSkew", node="broker-a"}', value: 1}
          - {labels: '{alertname="OrderbusClockSkew", node="broker-b"}', value: 1}
      - expr: 'count by (alertname, node) (ALERTS{alertstate="firing"})'
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OrderbusClockSkew", node="broker-b"}', value: 1}

  - name: streams stop while the controllers have no leader
    interval: 15s
    input_series:
      - {series: 'orderbus_stream_available{cluster_id="v", stream="s1"}', values: 1 stale}
      - {series: 'orderbus_stream_owner_reachable{cluster_id="v", node="broker-a", stream="s1"}', values: 1x3 0x4}
      - {series: 'orderbus_stream_owner_reachable{cluster_id="v", node="broker-a", stream="s2"}', values: 1x3 0x4}
      - {series: 'orderbus_stream_owner_reachable{cluster_id="v", node="broker-a", stream="s3"}', values: 0x8}
      - {series: 'orderbus_stream_owner_reachable{cluster_id="v", node="broker-b", stream="s3"}', values: 1x8}
    alert_rule_test:
      - {alertname: OrderbusStreamsUnavailable, eval_time: 45s, exp_alerts: []}
      - alertname: OrderbusStreamsUnavailable
        eval_time: 90s
        exp_alerts:
          - exp_labels: {cluster_id: v, severity: critical}
            exp_annotations:
              summary: 2 streams of v cannot commit.
              streams: s1, s2
              action: "`orderbus cluster status` says what they wait for."

  - name: the cluster stays degraded
    interval: 15s
    input_series:
      - {series: 'orderbus_cluster_health{cluster_id="v", verdict="healthy"}', values: 0x24}
      - {series: 'orderbus_cluster_health{cluster_id="other", verdict="healthy"}', values: 1x18 0x5}
    promql_expr_test:
      - expr: 'count by (alertname, cluster_id) (ALERTS{alertstate="firing"})'
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OrderbusClusterUnhealthy", cluster_id="v"}', value: 1}

  - name: a zone is down
    interval: 15s
    input_series:
      - {series: 'up{job="orderbus", instance="c:1"}', values: 0x20}
      - {series: 'up{job="orderbus", instance="b:1"}', values: 1x20}
      - {series: 'up{job="other", instance="x:1"}', values: 0x20}
      - {series: 'orderbus_cluster_node_up{cluster_id="v", node="storage-a"}', values: 1x20}
      - {series: 'orderbus_cluster_node_up{cluster_id="v", node="storage-c", instance="a:1"}', values: 0x2 stale}
      - {series: 'orderbus_cluster_node_up{cluster_id="v", node="storage-c", instance="b:1"}', values: _x3 0x17}
      - {series: 'orderbus_stream_replicas{cluster_id="v", stream="s1"}', values: 2x20}
      - {series: 'orderbus_stream_replicas{cluster_id="v", stream="s2"}', values: 2x20}
      - {series: 'orderbus_stream_replicas{cluster_id="other", stream="s1"}', values: 3x20}
    promql_expr_test:
      - expr: &firing 'count by (alertname, severity, node, stream, zone) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="OrderbusNodeDown", severity="warning", node="storage-c"}', value: 1}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="OrderbusNodeDown", severity="warning", node="storage-c"}', value: 1}
          - {labels: '{alertname="OrderbusScrapeFailing", severity="warning"}', value: 1}
          - {labels: '{alertname="OrderbusStreamsUnderReplicated", severity="warning"}', value: 1}
    alert_rule_test:
      - alertname: OrderbusStreamsUnderReplicated
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster_id: v, severity: warning}
            exp_annotations:
              summary: 2 streams of v are stored in fewer than three zones.
              action: Provide a storage target with space in each zone. Another failure can stop these streams.

  - name: controllers without a leader, or none left to scrape, have no quorum
    interval: 15s
    input_series:
      - {series: 'orderbus_node_ready{cluster_id="electing"}', values: 0x8}
      - {series: 'orderbus_controller_leader{cluster_id="electing"}', values: 0x8}
      - {series: 'orderbus_node_ready{cluster_id="gone", role="broker"}', values: 1x8}
      - {series: 'orderbus_node_ready{cluster_id="healthy"}', values: 1x8}
      - {series: 'orderbus_controller_leader{cluster_id="healthy"}', values: 1x8}
    promql_expr_test:
      - expr: 'count by (alertname, cluster_id) (ALERTS{alertstate="firing"})'
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="OrderbusNoControllerQuorum", cluster_id="electing"}', value: 1}
          - {labels: '{alertname="OrderbusNoControllerQuorum", cluster_id="gone"}', value: 1}

  - name: all nodes of one cluster stop, beside a cluster that loses one node
    interval: 15s
    input_series:
      - {series: 'up{job="orderbus", instance="a:1"}', values: 1x3 0x300}
      - {series: 'orderbus_node_ready{cluster_id="down", instance="a:1"}', values: 1x3 stale}
      - {series: 'up{job="orderbus", instance="b:1"}', values: 1x3 0x300}
      - {series: 'orderbus_node_ready{cluster_id="up", instance="b:1"}', values: 1x3 stale}
      - {series: 'up{job="orderbus", instance="c:1"}', values: 1x304}
      - {series: 'orderbus_node_ready{cluster_id="up", instance="c:1"}', values: 1x304}
      - {series: 'orderbus_controller_leader{cluster_id="up", instance="c:1"}', values: 1x304}
      - {series: 'orderbus_controller_leader{cluster_id="down", instance="a:1"}', values: 1x3 stale}
    promql_expr_test:
      - expr: &critical 'count by (alertname, cluster_id) (ALERTS{alertstate="firing", severity="critical"})'
        eval_time: 45s
        exp_samples: []
      - expr: *critical
        eval_time: 75s
        exp_samples: &unreachable
          - {labels: '{alertname="OrderbusClusterUnreachable", cluster_id="down"}', value: 1}
      - expr: *critical
        eval_time: 70m
        exp_samples: *unreachable

  - name: Prometheus has never scraped a node
    interval: 15s
    input_series:
      - {series: 'up{job="orderbus", instance="a:1"}', values: 0x4}
      - {series: 'up{job="orderbus", instance="b:1"}', values: 0x4}
    alert_rule_test:
      - alertname: OrderbusClusterUnreachable
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No node of orderbus can be scraped, so the cluster may be down.
              action: Check the nodes, their certificates and the right of Prometheus. For a retired cluster, silence this for a day.

  - name: a stream stays unavailable, and another flaps between owners
    interval: 15s
    input_series:
      - {series: 'orderbus_stream_available{cluster_id="v", stream="s1"}', values: 0x8}
      - {series: 'orderbus_stream_epoch{cluster_id="v", stream="s2", instance="a:1"}', values: 1+1x3 stale}
      - {series: 'orderbus_stream_epoch{cluster_id="v", stream="s2", instance="b:1"}', values: _x4 5+1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="OrderbusStreamsUnavailable", severity="critical"}', value: 1}
          - {labels: '{alertname="OrderbusOwnerChangesFrequent", severity="warning", stream="s2"}', value: 1}

  - name: 2% of one zone's acks take 10 to 25 ms, and 0.1% of another's over 50 ms
    interval: 15s
    input_series:
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="a", le="0.01"}', values: 0+980x30}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="a", le="0.025"}', values: 0+1000x30}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="a", le="+Inf"}', values: 0+1000x30}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="b", le="0.01"}', values: 0+999x30}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="b", le="0.05"}', values: 0+999x30}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="b", le="0.1"}', values: 0+1000x30}
      - {series: 'orderbus_ack_latency_seconds_bucket{cluster_id="v", zone="b", le="+Inf"}', values: 0+1000x30}
      - {series: 'orderbus_stream_acks_total{cluster_id="v", stream="s"}', values: 0+1000x30}
      - {series: 'orderbus_stream_slow_acks_total{cluster_id="v", stream="s"}', values: 0+20x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OrderbusAckLatencyHigh", severity="critical", zone="a"}', value: 1}
          - {labels: '{alertname="OrderbusAckTailLatencyHigh", severity="warning", zone="b"}', value: 1}
    alert_rule_test:
      - alertname: OrderbusAckLatencyHigh
        eval_time: 3m
        exp_alerts:
          - exp_labels: {cluster_id: v, zone: a, severity: critical}
            exp_annotations:
              summary: Ack p99 in zone a is 17.5ms.
              action: Check orderbus_wal_write_seconds, the network between the zones, and the brokers' CPU.

  - name: one stream is slow, and another is idle
    interval: 15s
    input_series:
      - {series: 'orderbus_stream_acks_total{cluster_id="v", stream="slow"}', values: 0+100x30}
      - {series: 'orderbus_stream_slow_acks_total{cluster_id="v", stream="slow"}', values: 0+2x30}
      - {series: 'orderbus_stream_acks_total{cluster_id="v", stream="idle"}', values: 100x30}
      - {series: 'orderbus_stream_slow_acks_total{cluster_id="v", stream="idle"}', values: 50x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OrderbusStreamAckLatencyHigh", severity="warning", stream="slow"}', value: 1}

  - name: the object store is down, and spill grows by 1 MB/s
    interval: 15s
    input_series:
      - {series: 'orderbus_stream_offload_lag_seconds{cluster_id="v", stream="s"}', values: 0+15x20}
      - {series: 'orderbus_spill_used_bytes{cluster_id="v", node="small"}', values: 0+15000000x20}
      - {series: 'orderbus_spill_free_bytes{cluster_id="v", node="small"}', values: 900000000-15000000x20}
      - {series: 'orderbus_spill_used_bytes{cluster_id="v", node="large"}', values: 0+15000000x20}
      - {series: 'orderbus_spill_free_bytes{cluster_id="v", node="large"}', values: 9000000000-15000000x20}
      - {series: 'orderbus_spill_used_bytes{cluster_id="v", node="shrinking"}', values: 900000000-15000000x20}
      - {series: 'orderbus_spill_free_bytes{cluster_id="v", node="shrinking"}', values: 0+15000000x20}
      - {series: 'orderbus_target_full{cluster_id="v", node="full"}', values: 1x20}
    promql_expr_test:
      - expr: round(orderbus:spill_seconds_until_full)
        eval_time: 5m
        exp_samples:
          - {labels: '{cluster_id="v", node="small"}', value: 600}
          - {labels: '{cluster_id="v", node="large"}', value: 8700}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="OrderbusOffloadLagging", severity="warning"}', value: 1}
          - {labels: '{alertname="OrderbusSpillFilling", severity="critical", node="small"}', value: 1}
          - {labels: '{alertname="OrderbusTargetFull", severity="critical", node="full"}', value: 1}

  - name: one standby has lost its link, and another follows
    interval: 15s
    input_series:
      - {series: 'orderbus_standby_lag_seconds{cluster_id="cut", stream="orders"}', values: 0+15x4}
      - {series: 'orderbus_standby_lag_seconds{cluster_id="linked", stream="orders"}', values: 0.1x4}
    promql_expr_test:
      - expr: 'group by (alertname, cluster_id) (ALERTS{alertstate="firing"})'
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="OrderbusStandbyLagging", cluster_id="cut"}', value: 1}

  - name: a reader is stuck, and another catches up
    interval: 15s
    input_series:
      - {series: 'orderbus_stream_reader_lag_seconds{cluster_id="v", stream="stuck"}', values: 0+15x20}
      - {series: 'orderbus_stream_reader_lag_seconds{cluster_id="v", stream="replay"}', values: 0x2 3600-100x17}
      - {series: 'orderbus_named_reader_lag_seconds{cluster_id="v", stream="dead", reader="r"}', values: 0+15x20}
      - {series: 'orderbus_named_reader_lag_seconds{cluster_id="v", stream="replay", reader="r"}', values: 0x2 3600-100x17}
    promql_expr_test:
      - expr: 'group by (alertname, stream) (count_over_time(ALERTS{alertstate="firing"}[5m]))'
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="OrderbusReaderLagging", stream="stuck"}', value: 1}
          - {labels: '{alertname="OrderbusNamedReaderLagging", stream="dead"}', value: 1}

  - name: a disk fails one write, and certificates expire in 20 and 3 days
    interval: 15s
    input_series:
      - {series: 'orderbus_wal_write_failures_total{cluster_id="v", node="storage-a"}', values: 0 0 1x6}
      - {series: 'orderbus_certificate_expiry_timestamp_seconds{cluster_id="v", node="later"}', values: 1728000x8}
      - {series: 'orderbus_certificate_expiry_timestamp_seconds{cluster_id="v", node="soon"}', values: 259200x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="OrderbusWalWritesFailing", severity="warning", node="storage-a"}', value: 1}
          - {labels: '{alertname="OrderbusCertificateExpiring", severity="warning", node="later"}', value: 1}
          - {labels: '{alertname="OrderbusCertificateExpiring", severity="warning", node="soon"}', value: 1}
          - {labels: '{alertname="OrderbusCertificateExpiring", severity="critical", node="soon"}', value: 1}
