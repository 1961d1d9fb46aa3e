# A restore ignored the origins of an unreadable descriptor

A model tester suspected this from reading, and the simulation confirmed that the plan lacked the origins and the start.

**Cause.** A descriptor that was corrupt, or replaced between the listing and the read, counted as that of a stream without origins. So objects of lost records were part of the stream.

**Fix.** A replaced descriptor is listed again. Without one, a stream is omitted if its objects span an origin, or if `truncate` would end it at offset 0.

**Cost.** Such a stream is restored only once its descriptor is put back.

**Test.** `DamagedStreamRestoreTest`.
