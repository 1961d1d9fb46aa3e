# The Kafka endpoint

## Problem

The only client was for Java, and has about 11,000 lines for failover, outcomes and backpressure. A model's trial as a new user found no way to feed a data tool or a Python program.
A survey of Kafka-compatible servers gave the versions to support, and their known traps: librdkafka needs Produce 0 to be listed, responses must keep the requests' order,
and a too-new ApiVersions request needs an answer in version 0.

## Decisions

Only the chosen options were built.

| Question | Options | Chosen, and why |
|---|---|---|
| Where does it run? | In the broker; a process | A process. The broker's loop saturates first, and `kafka-clients` brings three native libraries. |
| Codec | Own code from Kafka's schemas; `kafka-clients` | The library, at a pinned version. Its protocol classes are not a supported API, but they parse hostile input in Kafka's own broker. |
| Threads | Netty; blocking virtual threads | Virtual threads, because the client's poll and open block. A second thread for each connection lets five batches be in flight. |
| Idempotence | A table of sequences in a cursor; one producer name for each Kafka producer | The name. A stream already counts a name's records across instances, so that count is Kafka's sequence, and the open is the fence. The cost is a row for each Kafka producer. A name for each epoch [was a bug](bugs/kafka-epoch-not-fenced.md). |
| A duplicate's offset after a crash | Store the last five; ask for the outcome | Ask. The query needs the write's epoch, which the cursor carries. A batch from an earlier epoch than the last write gets no offset, which [was a bug](bugs/duplicate-gets-wrong-offsets.md). |
| Rights | The right for the client's own name; the right for the name in the log | The name in the log. Otherwise a client could write under a name that its rights do not list. |
| One coordinator for a group | Fencing in the cluster; each endpoint by itself; a list with probes | The list. Independent endpoints would split a group whenever its members bootstrap differently. A split now needs a partition, and only repeats records. |
| Reused offsets | Document it; leader epochs | Leader epochs. `resumedOffsets` is exactly the table that OffsetForLeaderEpoch asks for. |
| Timestamps | Create time with deltas; log append time | Log append time, which is the truth. It needs a batch header of 61 bytes for each millisecond with records. |

**A bug found by reading, before the first run.** A producer that moved from endpoint A to B and back met A's old count, and would have got `OUT_OF_ORDER_SEQUENCE_NUMBER`. Kafka's Java client
answers that with a new epoch, which can duplicate a batch. So only a fresh open may report a gap. `repeatedBatchGetsItsOffsetAtAnyEndpoint` has that case.

## Real clients

CI runs Kafka's Java client and kcat. These ran once, with TLS, on a busy machine:

| Client | Result |
|---|---|
| librdkafka 2.0.2 and 2.14.1, through Python | Each appended 300,000 tagged records with idempotence and LZ4, and read them back in a group with equal offsets, values and headers. Each continued after a refused key. |
| kafka-python 2.0.2 | One record, through a group |
| Connect 4.4.0, standalone file sink | Its file of 300,001 records equalled the output of `consume`. |

Truncation was tested only with the Java consumer.
