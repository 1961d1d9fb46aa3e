# The Kafka endpoint fences no earlier epoch

A model found it by reading. Each epoch of a Kafka producer had its own producer name, so an open fenced only the instances of that epoch.

For example, an endpoint stalls with batches 1 and 2 in its socket. Batch 1 expires in the client, so batch 2 leaves a gap at the next endpoint, and the client repeats it in a new epoch.
The first endpoint then resumes, and commits both under the earlier name. `KafkaEndpointIT.refusesDelayedBatchesOfAnEarlierEpoch` sends such requests directly. No real client has been driven through that sequence.

**Fix.** All epochs share one name, and the cursor holds the Kafka epoch and the record count at its start. That leaves no room for the epoch that an outcome query needs.
So only in the first Kafka epoch, which needs neither value, does a duplicate get its offset after a crash. In a later one it was a success without an offset, which was [another bug](duplicate-gets-wrong-offsets.md).

## What no endpoint can fix

A delayed request can still commit just before the new epoch's first batch. Take two histories of a producer that sends the record `x` in epoch 0, gets no answer, and then sends `x` in epoch 1:

1. The first `x` has expired in the client, and the application sends an equal record. Both may be stored, and the second must be.
2. An earlier record has expired, and the client has renumbered the first `x`. Only one may be stored.

The requests are equal, so no server can decide rightly in both. librdkafka starts the new epoch by itself when a queued message expires, whatever the server has answered (`rd_kafka_idemp_drain_epoch_bump` in `rdkafka_broker.c`, read at a0b50d36e).

**A rejected fix.** The endpoint could end an epoch whenever it reports a gap. But a gap also follows each batch that the cluster rejects, and Java's client then repeats both batches in the same epoch. [librdkafka does not](outage-duplicates-idempotent-records.md).
