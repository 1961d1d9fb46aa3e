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
request, probably because a few requests a second compile little of it. A PUT that bypasses the SDK's pipeline [came later](#writes-without-the-sdks-pipeline).

Not changed, and not in this benchmark: the event loop copies each entry once into the object's chunks, and `ArchivedObject.encode`
verifies each entry's CRC32C on the upload's thread, without a copy. That is the last check before the trim, so it stays.

## Writes without the SDK's pipeline

**Problem.** In 0.3.0, uploads took 1.7 to 2.0 cores at the peak. One SHA-256 pass (1.8 GB/s) and the socket's copy need 0.35 for 300 MB/s. Prototypes had saved 0.56 cores with
[fewer confirmations](offload-requests.md), and 0.75 with unsigned uploads from direct buffers. Signing had to stay.

**Method.** `UploadBenchmark` puts 300 objects at 72 a second, after 1,500 for the warm-up, to another process over loopback. A full object has 4 MiB in entries of 4 KiB, which
`ArchivedObject.encode` verifies. A small one has one entry. The figures are CPU time without the compilers, for two runs in alternation. The load average was 20 to 40 on 32 cores.
Each row changes one thing against the row that it names.

| | Variant | Full, ms | Full, s/GB | Small, ms |
|---|---|---|---|---|
| 1 | 0.3.0 | 16.1, 16.4 | 3.84, 3.90 | 5.2, 5.0 |
| 2 | 1 without the yield | 14.7, 15.4 | 3.50, 3.68 | 4.9, 4.8 |
| 3 | 2 without `Expect: 100-continue` | 14.1, 13.6 | 3.36, 3.24 | 5.1, 5.1 |
| 4 | 3 on the JDK's `HttpClient`, from direct buffers | 12.6, 12.0 | 3.01, 2.85 | 5.4, 5.1 |
| 5 | 3 on Netty, from direct buffers | 10.7, 10.9 | 2.56, 2.60 | 4.3, 4.8 |
| 6 | 5 with the SDK's signer, but not its pipeline | 8.1, 7.7 | 1.92, 1.84 | 1.7, 1.8 |
| 7 | 6 with the hash computed outside the signer | 7.5, 7.6 | 1.80, 1.80 | 1.7, 1.8 |
| | **Kept:** 6 with timeouts, errors and the SDK's endpoint rules | 8.5, 9.5 | 2.02, 2.27 | 2.1, 2.0 |
| 8 | 3 over https | 13.8, 13.4 | 3.29, 3.19 | 5.1, 5.1 |
| 9 | 6 over https, with the JDK's TLS | 16.6 | 3.96 | 1.9 |
| | **Kept,** over https with BoringSSL | 6.3 | 1.51 | 2.3 |

The SDK's `URLConnection` client took 17.5 ms against Apache's 16.1, in an earlier series with a shorter warm-up. Its Netty client needs Netty 4.1, and its CRT client adds 24 MB of native code, so neither was run.
The variants are a patch in the commit "Record the variants of the upload benchmark", which the next commit removes.

- **A request costs as much as 2 MiB of content.** I expected the bytes to dominate. But the pipeline runs a few times a second, so it is compiled late and always finds cold caches.
  So copies and deletions bypass it too. Listings and downloads keep it, for its XML and its streams.
- **The precomputed hash was dropped.** It saves 0.3 ms, and needs the signer's internal classes, because its public store of checksums still reads the payload. `MessageDigest` also copies a direct buffer to the heap.
- **`Expect: 100-continue` was still sent,** although the HTTP client's option was off: the S3 client has a second option. It cost a round trip for each upload.
- **The endpoint comes from an aborted request.** `S3Utilities.getUrl` gives no signing region or service, which differ for an access point. `WriteSignerTest` compares URL and scope with the SDK's.
- **A proxy or a client certificate** of the JVM sends the same signed request through the SDK's Apache client.

**The yield is gone.** It [was meant](background-threads.md) to let a woken loop run. On this kernel, a thread that yields every 50 µs gets 2.3% of a core beside a busy one, against 50% without.
So the hot owner's uploads got 5% of a core while C2 ran, and 29% without the yield. They fell behind the tail cache, and the loop read 50 to 130 MB/s back from the targets for 18 s.
The transfers' nice value and affinity now do the yield's job.

**Verifying by chunk.** `ArchivedObject.encode` read each entry through the composite buffer. Reading each chunk directly took a full object from 8.1 and 7.5 ms to 7.3 and 6.9, and its garbage from
704 to 189 KiB. Those runs did not alternate. Over https, it now takes 4.6 ms.

**At the peak,** with TLS between the nodes and signed uploads over http, one pair of adjacent quiet runs of 30 s had 0.98 cores of uploads against 1.75 for 0.3.0. Their wait for a core fell from 2.6 to 0.9 cores.
That build had the rounds, and other changes, but not the verification by chunk. **The ack p99 did not improve:** 14.5 ms against 14.2. On the repaired rig, 0.3.0 no longer showed its 31 ms.

**What remains** against the roofline of 0.35 cores. By a profile of the benchmark, a full object takes about 2.5 ms for SHA-256, 1.7 for the socket, 1 for the two CRC32C passes and the entries' headers, and 1.6 for
the request, which is mostly the signature and thread wake-ups. That is 0.5 cores at the peak. I attribute most of the rest to confirmations and checks, whose listings still use the SDK's pipeline, but did not profile a broker.

## The rig's store

**This is a repair of the rig, not a gain of the product.**

| Variant | s/GB |
|---|---|
| Unchanged: the JDK's server, and a yield for each 64 KiB | 1.62, 1.63, 1.97, 1.87, 1.75 |
| No yield, and it verifies the CRC32C | 1.48 to 2.25 in nine runs |
| **The same on blocking sockets, with reads of 64 KiB** | 1.43, 1.37, 1.38 |

The yield cost no measurable CPU time. It was removed because the store has its own cores on a large machine, where a yield only queues
a transfer behind the others; the effect on run-queue wait was not measured. Half of what remains is the tmpfs allocating and freeing pages.
