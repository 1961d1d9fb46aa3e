# A target with a large spill index starts slowly

A model tester killed all targets after a long outage of the object store. With 1,200 spill files of 2,000 streams, each took 26 to 28 s to start. A second run took 18 to 22 s, at a load average of 100 on 32 cores.

One of those targets was then started alone, with fewer and fewer of its files, at a load average of 80 to 100:

| Spill files | CPU time of the event loop | Its wait for a core | Start |
|---|---|---|---|
| 329 | 2.3 s | 3.2 s | 4.8 s |
| 658 | 3.8 s | 3.7 s | 7.2 s |
| 1,316, three starts | 8.8 to 10.6 s | 1.7 to 12.3 s | 12.2 to 21.1 s |

**Cause.** The start inserts each section, one for each stream and file, into its segment's tree. Half of the profile's samples are in `StoredSegment.addExtent`, and nothing scans the index.
The rest of the time is the wait for a core. `SoftMaxHeapSize=2g` ended the old collections, and left the event loop's time unchanged.

**No promise is broken,** so nothing changed. The heap limits the index to about 3 million sections, and so the start's work. While one target starts, the other two commit. No time is promised after a failure of several zones, and the
systemd unit does not wait for the start. [Sizing](../../docs/sizing.md#wal-and-spill) has the figure.
