# The Kafka endpoint fences no earlier epoch

A model found it by reading. Each epoch of a Kafka producer had its own producer name, so an open fenced only the instances of that epoch.

For example, an endpoint stalls with batches 1 and 2 in its socket. Batch 1 expires in the client, so batch 2 leaves a gap at the next endpoint, and the client repeats it in a new epoch.
The first endpoint then resumes, and commits both under the earlier name. `KafkaEndpointIT.refusesDelayedBatchesOfAnEarlierEpoch` sends such requests directly. No real client has been driven through that sequence.

**Fix.** All epochs share one name, and the cursor holds the Kafka epoch and the record count at its start. That leaves no room for the epoch that an outcome query needs.
So only in the first Kafka epoch, which needs neither value, does a duplicate get its offset after a crash. In a later one it is a success without an offset.
