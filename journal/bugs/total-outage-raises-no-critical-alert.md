# The loss of all nodes raised no critical alert

A model stopped all nine nodes under a real Prometheus, and got only a warning after 2 minutes. Each critical rule needs a current series of some node.

**Fix.** `OrderbusClusterUnreachable` fires for a cluster that had a series in the last day and has none now, or if no target of the job is up. That includes nodes that run but deny Prometheus.
The manual now also says to put Prometheus in the nodes' own rights files.

**Rejected.** `up` alone has no `cluster_id`, so a running standby in the same job would hide the primary's loss.

**Cost.** A retired cluster needs a silence for a day. Beside a cluster that runs, the alert ends after a day.

**Tests.** Two cases in `monitoring/alerts-test.yml`.
