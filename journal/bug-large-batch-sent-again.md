# A large batch in transit is sent again (partly open)

Found by a model tester. `produce` of 1 MiB records through 8 Mbit/s sent each more than twice, and failed with `OVERLOADED`.

**Cause.** The transfer took longer than the 400 ms after which a producer leaves a broker that acknowledges nothing.

**Fix.** The stall timeout grows with the oldest batch, to 3 s for 1 MiB. The case then sent 20 MiB for 20 MiB of records. This is
an allowance, since socket buffers hide the real progress. The timeout stays within half the write timeout, so a longer transfer
is still repeated. A full fix needs the broker to report the bytes that it has received.

**Cost.** A producer of batches above 136 KiB leaves a stalled broker later.

**Test.** `transmitsALargeBatchOnceThroughASlowLink` in `LongWriteTimeoutTest`. With the default write timeout, in
`FalseRefusalTest`, it is expected to fail.
