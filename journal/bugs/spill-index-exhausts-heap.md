# The spill index exhausted the heap

A model suspected it from the code. Each spill file keeps about 300 bytes of heap for each of its segments. So an object store outage with many active streams
could end all targets with `OutOfMemoryError`, and again at each start.

**Cause.** Spill had limits for its disk space only.

**Fix.** The index may take half of the heap. It counts trimmed sections too, because a start loads them before it has metadata. At the limit spill is full, so writes get `NO_SPACE` and resume with offload.

An index on disk, or merged files, would carry a longer outage. Neither was built.

**Cost.** With 4,096 active streams and the default heap, spill holds about 700 WAL files.

**Test.** `SpillTest.stopsSpillBeforeItsIndexExceedsItsHeapAndResumesOnTrim`.
