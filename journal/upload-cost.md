# The CPU time of uploads

**Problem.** At venue peak the brokers' transfers used 1.1 to 1.7 cores for 300 MB/s, and the rig's object store another core. One
CRC32C pass, one copy out of the direct buffers and the socket's copy should take about 0.2.

**Method.** One process with the broker's JVM flags puts 4 MiB objects of 128 KiB direct chunks through `S3ObjectStore` at 300 MB/s,
over loopback, to the rig's store on a tmpfs. Each figure is one run: CPU seconds per GB of 400 uploads after 700, without the compiler
threads. The load average was 85 to 150 on 32 cores, which inflates every figure. Two series ran at a time, each alternating two variants.

## The broker

| Variant | s/GB |
|---|---|
| Unchanged | 3.16, 3.26, and one run that timed out |
| Writes of 64 KiB instead of 8 KiB | 3.12, 3.13, 3.00 |
| **No SHA-256 of the payload** | 1.96, 2.12, 2.17 |
| Both | 1.71, 1.95, 1.78 |

A later series alternated the kept code against a store that does not confirm checksums, and one that does: 3.55, 3.57 and 3.26 against
2.16, 2.23 and 2.12.

**The payload is unsigned only if the store verifies the CRC32C.** S3 defines `UNSIGNED-PAYLOAD`, and the SDK uses it over https, so
an https endpoint gains nothing here. Over http the SDK signs the payload whatever its settings say. The first plan was to override that
always, since the request has a CRC32C header. But SeaweedFS 4.18 stored an unsigned body with a wrong CRC32C, so only TCP's checksum
would have protected an object that the WAL is trimmed for. S3Proxy refused that body, and repeats the header in its responses, as S3
does; SeaweedFS does not. So a broker signs until a response repeats the checksum, and sends an unsigned upload again if its response
does not. The signature's protection against tampering is lost, but over http the acknowledgement could be forged anyway.
This saving was [undone](bugs/unsigned-upload-over-http.md).

**Large writes were removed.** The SDK's Apache client has no setting for its buffers, so this took a second HTTP client of 130 lines, with
its own TLS settings and a fallback for proxies. It saved 0.1 to 0.3 s/GB. I expected more, but the time in `write` is mostly the
copy, not the number of calls. It was added in `a5969c6` and removed in `b888ab3`.

**What remains,** from a profile of *Both* that includes its warm-up, in s/GB: the SDK's work for each request 0.87, the socket's
`write` 0.37, CRC32C 0.21, the copy to the heap 0.18, the Java side of the writes 0.10, and `sched_yield` 0.05. The SDK's share is 3.6 ms for each
request, probably because a few requests a second compile little of it. A PUT that bypasses the SDK's pipeline is the next step, and was not built.

Not changed, and not in this benchmark: the event loop copies each entry once into the object's chunks, and `ArchivedObject.encode`
verifies each entry's CRC32C on the upload's thread, without a copy. That is the last check before the trim, so it stays.

## The rig's store

**This is a repair of the rig, not a gain of the product.**

| Variant | s/GB |
|---|---|
| Unchanged: the JDK's server, and a yield for each 64 KiB | 1.62, 1.63, 1.97, 1.87, 1.75 |
| No yield, and it verifies the CRC32C | 1.48 to 2.25 in nine runs |
| **The same on blocking sockets, with reads of 64 KiB** | 1.43, 1.37, 1.38 |

The yield cost no measurable CPU time. It was removed because the store has its own cores on a large machine, where a yield only queues
a transfer behind the others; the effect on run-queue wait was not measured. Half of what remains is the tmpfs allocating and freeing pages.
