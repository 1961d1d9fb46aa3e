# Wire codec: Java records with a derived encoding

## Problem

About 50 message types cross the wire, and several are also stored. State machines must read and build them clearly,
the client library must work in an ordinary Java 17 application, and a malformed message must produce an error and
nothing else. The append path may not allocate per record.

## Options

| Option | Result |
|---|---|
| SBE on Agrona | Rejected without a benchmark. A trial build worked, but Agrona 2.6.0 throws `IllegalAccessError` unless the JVM has `--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED`, so every client application would need that flag. Flyweights also put offsets, field order and buffer lifetime into the state machines, and cannot be compared or printed in a test. |
| Records with handwritten codecs | Fastest of those measured. Each field is listed three times, and the lists can diverge. |
| **Records with a codec composed from method handles** | Chosen. The record declaration is the schema. |

Record bytes are never decoded by this codec: a batch or an entry is one opaque field, copied once on send and sliced
on receive. So the codec's cost is per message, and a message carries as many records as were queued.

## Measurements

`CodecBenchmark`: encode plus decode of one message in a pooled direct buffer, JDK 25, ZGC. Range of the medians of
three alternating runs, on a shared 32-core virtual machine with a load average of 7.

| Message | Handwritten | Derived | Derived, without Unsafe | Heap bytes (without Unsafe) |
|---|---|---|---|---|
| `Synced`, 21 bytes | 11–14 ns | 36–77 ns | 49–89 ns | 32 (32) |
| `Append`, one 200-byte order | 22–33 ns | 68–80 ns | 79–114 ns | 72 (160–248) |
| `StoreEntry`, one 200-byte order | 53–73 ns | 57–100 ns | 106–176 ns | 136 (336) |

"Without Unsafe" is a JDK 25 application that omits `--sun-misc-unsafe-memory-access=allow`, as a client may.

The guess that composed handles would equal handwritten code was wrong: they cost up to about 60 ns more per message.
The likely cause, not profiled, is that the handles of the union and of its variant are read from fields, so the JIT
cannot inline through them. Allocation is identical: the record and one slice per buffer field. At 1.5 million
single-record messages per second, 50 ns is 7.5% of one core per hop across the whole cluster, and one loopback hop
takes about 45 µs. That does not pay for 50 handwritten codecs.

### Cold cost

A variant's handles are derived on first use, on the event loop. In a fresh JVM, three runs:

| Event | Time |
|---|---|
| First encode plus decode of most types | under 5 ms each |
| The slowest type | 22–36 ms |
| All 50 types | 87–156 ms |
| The 128th use of each type, which matches the JDK's threshold for specializing a handle | up to 4 ms each, 21–73 ms in all |

Types that only a failover uses pay this during the first failover. It is small beside failure detection, but it can
appear in the maximum latency of a new process. Not tried: exercising every variant when a server starts.

## What the tests found

- The fuzz property is that input is either rejected with `MalformedDataException` or encodes back to the same bytes.
  Jazzer broke it after 114 runs: any nonzero byte decoded as `true`.
- The same property showed that `Entry.verify` ignored the reserved field. Reading the code for similar cases found
  that invalid UTF-8 was replaced silently and that a negative `recordCount` passed. All four are now rejected.
- After the fixes, 60 s per target found nothing: 1.6 million runs on messages and checkpoints, 2.5 million on batches
  and 3.2 million on entries. The batch and entry targets also try each input with a corrected checksum; otherwise the
  fuzzer would not get past it.

A derived schema has one hazard: reordering two components of the same type changes the wire format, and a round-trip
test still passes. So `SchemaTest` compares a sample of every type with a golden file, and a sample's field values
depend on the component's name, not its index.
