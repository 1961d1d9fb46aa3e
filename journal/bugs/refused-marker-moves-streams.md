# A refused watermark marker of one stream moved its broker's other streams

A model tester found it on real processes, after the [markers](verify-pending-upload.md) were added. The store refused all PUTs of 60 streams, and a healthy stream changed its owner 4 times in 60 s.

**Cause.** `MonitoredObjectStore` took each failed PUT of a key without entries for an outage of the whole store.

**Fix.** A marker's failure counts for its stream only.

**Test.** `SelectiveUploadFailureTest.affectsOnlyTheStreamOfARefusedWatermarkMarker` fails without the fix.
