# Containers and probes

**Problem.** A kubelet has no client certificate, so it could not ask `/health` or `/ready` on a TLS cluster. And a target was ready once it had registered,
before any stream had rolled back to it, so Kubernetes could stop the next zone too early.

| Decision | Choice | Rejected, without a build |
|---|---|---|
| Probes | An opt-in plaintext port that returns only a status code. | Optional client certificates on the HTTPS port would open it to anonymous peers in every installation. An exec probe would start a JVM every 2 s, within the container's CPU limit. |
| Its setting | A flag, so the file of `cluster init` works unchanged, also after a rollback. | A configuration key. |
| Readiness | A target waits until every open segment has a running member in its zone. It then stops checking, since a check scans all streams on its loop. | The cluster's verdict would block a rollout for unrelated problems, such as clock skew, and one fault would make every pod unready. |
| Layout | One StatefulSet, whose pod is a zone. | Kubernetes updates separate StatefulSets at the same time, and nothing puts their pods of one ordinal in one zone. The price is that a role's three keys are in each of its containers. |

**Validation.** No container engine, base image, Grafana, hadolint or kubeconform was available. The API server, scheduler and controller manager of Kubernetes 1.34.3 ran with four
registered nodes in three zones. A script took the kubelet's part: a network namespace and a new address for each pod, and bubblewrap for each container. Its WAL had 128 MiB,
and only the rolling restart used the warm-up. The [manual](../docs/containers.md#what-is-tested) lists the steps. All 37,119 records, at about 200 a second, committed and were read back in order.
A broker or target stopped in 0.5 s, and a new pod was ready after 4 s, or after 20 to 22 s with the warm-up. `cluster status` was healthy each time it was asked after all pods had become ready.

The dashboard's test gives promtool the series of real scrapes, and requires a result of each query, with the labels of its legend.
It failed for a misspelled metric and label, as it should. It also found that a client has no name without TLS, so that panel shows the address too.
