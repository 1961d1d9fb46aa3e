# The Kafka endpoint fences no earlier epoch

A model found it by reading. **It is open.** Each epoch of a Kafka producer has its own producer name, so an open fences only the instances of that epoch.

For example, an endpoint stalls with batches 1 and 2 in its socket. Batch 1 expires in the client, so batch 2 leaves a gap at the next endpoint, and the client repeats it in a new epoch.
The first endpoint then resumes, and commits both under the earlier name. `KafkaEndpointIT.refusesDelayedBatchesOfAnEarlierEpoch` sends such requests directly. No real client has been driven through that sequence.

One name for all epochs would fence them. Its cursor would need the Kafka epoch (15 bits) and the record count at that epoch's start (31 bits), beside the epoch for the outcome query that it has now.
