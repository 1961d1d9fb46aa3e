# A second thread for a broker's sockets

**Problem.** With TLS, system calls and encryption are about two thirds of a broker's loop. That limits one stream, and it makes [bursts drain slowly](hop-trace.md#the-trace).

| Option | Verdict |
|---|---|
| A helper that encrypts and writes only large flushes, outside Netty | Not built. It could write to a descriptor that the loop has closed and reused, and its TLS records could overtake the handler's. |
| The loop waits for such a helper at the end of its iteration | Not built. It gains at most 1.4 times, and a preempted helper stalls the loop. |
| **A second Netty loop runs the sockets that the broker dials** (prototype `ddc00fa`, then `9caaf34`) | Those carry the three copies, the relay and the forwards, which is about half of the work. The connection's state stays on the first loop. |

Input crosses as a copy, of which a connection has at most 1 MiB pending. Output crosses as Netty's ordinary write from another thread.

## Result

TLS, emulated syncs unless noted, single runs of 8 to 20 s. A broker has 4 cores for the hot stream, and 3 at venue peak. Only one of them is its own. Cells are ack p50 and p99 in ms, and steal time in cores.

| Workload | One thread | Two threads |
|---|---|---|
| `hot-stream.yaml`, real disk; prototype | 1.8, 4.1 (0.2) | 1.9, 5.0 (0.2) |
| At 1 | 2.9, 8.1 (2.4) | 2.3, 4.1 (0.2) |
| At 2 | 3.9, 12.3 (3.6) | 2.7, 7.5 (1.1) |
| At 4, which is 1.6 million records/s; prototype | 11.7, 27.2 (0.1) | 3.0, 8.7 (0.0) |
| At 4 | 10.5, 27.9 (2.0) | 3.5, 11.4 (0.4) |
| `venue-peak.yaml`; prototype | 3.8, 8.5 (0.2) | 5.0, 16.8 (0.6) |

The second and third rows show nothing: they differ in steal time, and the single thread was [pinned and did not poll](hop-trace.md#placement). At 4, one thread also leaves the outputs 1.2 to 1.4 s behind, against 20 to 34 ms. At 1, the second thread costs about one core in all, and perhaps 0.9 ms of p99.

**Without a core for it, the thread is harmful.** It competes with the uploads and compilers, and after a broker's kill at venue peak the prototype rejected 57,713 orders, where one thread rejected none.
So a broker has it only with more than 4 cores. The rig's 32 cores give no broker that many, so its figures are those of one thread;
`ORDERBUS_JAVA_OPTS=-XX:ActiveProcessorCount=5` selects two. Venue peak on machines where each broker has the cores is not measured.

## What a review found

The reviewer was a model. A close could overtake a write, and a failed dial rotated the host's addresses only after the redial; both are fixed, as are [two more](bugs/socket-thread-pause.md). This is left:

- The unit tests of TLS refusal, expiry and renewal run without the thread.
