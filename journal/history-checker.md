# The history, its checker and the load generator

## Problem

Venue peak is 1.5M records/s, and a run has about 120M records, each read by a matcher, a standby and a final reader.
Workers are killed during the run, and what they sent and received must survive. Recording must not add latency, and
the checker may use only what clients saw.

## Design

| Question | Choice | Rejected, by reasoning and not by measurement |
|---|---|---|
| Where to record | Memory-mapped files on tmpfs: a store survives `kill -9` with no system call | A buffered log loses its tail in a kill. Files on the disk compete with the WAL. |
| Orders | One 40-byte row per order, updated in place, at the order's index in its schedule | An event log needs a join on the heap: 26M orders for one stream of `hot-stream.yaml`. |
| Deliveries | 8 bytes per record, and 24 per poll for time and offset | A digest per poll is smaller, but cannot name the offset that differs. |
| Integrity | A payload is a function of seed, stream and identity; each reader regenerates and compares it | A checksum in the payload accepts a valid record of another stream. |
| Checking | The final read is the reference array, and every other log is compared with it in one pass | Sets of identities need gigabytes of heap. |
| A standby's input after a takeover | Its own delivery log, from the cursor that the bus returns | Reopening the reader delays new deliveries, which count as read latency. |
| Orders of a killed producer | The write id is recorded before transmission, and the next process queries it | Scanning the stream would time the scan, and not test the outcome query. |

The rule that no outcome changes is only tested if somebody asks twice. After the run each producer queries its last
order again, and the orders on both sides of each change between committed, refused and unknown.

## Measurements

`venue-peak.yaml` against a bus that only stores identities in memory and answers at once, with the three workers in
one JVM (ZGC, 1 GiB heap). The 32-core machine was shared with builds, at the load average shown, so the tails are upper
bounds and the rows are single runs.

One run of 80 s, with 120,023,578 records: 3.9 cores including the bus; drain and final read 12 s; checker 5.6 s;
checker and report together 15 s; 6.7 GB of history.

Send delay (scheduled send to the call of the library) in runs of 15 s at `nice -15`, beside the wake-up delay of a
thread that only sleeps, in ms:

| Mapping | Load average | Send p50 | p99 | p99.99 | Sleeping thread p99 | p99.99 |
|---|---|---|---|---|---|---|
| Doubled on demand | 22 | 0.05 | 0.51 | 8.4 | not measured | |
| Doubled on demand | 40 | 0.06 | 2.2 | 78 | 0.39 | 3.3 |
| Doubled on demand | 61 | 0.09 | 11.7 | 120 | 2.7 | 11 |
| Once, for the expected length | 20 | 0.05 | 0.38 | 5.3 | 0.17 | 1.6 |
| Once, for the expected length | 45 | 0.09 | 9.4 | 44 | 2.6 | 9.3 |

## Wrong guesses

- I assumed that remapping a growing file is too cheap to matter, and blamed the busy machine for the tail. The
  sleeping thread disproved that: 78 ms against 3.3 ms. Timing each remap showed calls of up to 8.6 ms, all within 300 ms
  after one garbage collection. The likely cause is that the collection released the outgrown mappings, and `munmap` held
  the lock that `mmap` needs. Files are now sparse, mapped once, and never unmapped while in use. The runs above are too
  noisy to size the gain; an idle machine is still needed for that. The report always shows `send_delay_us`, so a
  reader can tell the generator's share of any latency.
- The identity was first masked by XOR with the next 8 bytes. Its high bytes are mostly zero, so 6 bytes repeated, and
  the compression test shrank the payloads by 3%. The mask is now a hash of those bytes.
