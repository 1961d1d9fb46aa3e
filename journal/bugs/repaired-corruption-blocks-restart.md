# Repaired corruption blocked a later restart

A model tester found it on real processes. After one repaired bit flip on each of two targets, a restart of all servers left every stream with `stream_data_missing`.

**Cause.** The manifest had one number for all damage, which condemned every segment of that run and of earlier ones.

**Fix.** The manifest, now of version 3, lists the damaged segments until they are obsolete. A start attributes an invalid group to the segments that its frames name, if a corrupt entry explains it.
Otherwise it distrusts the segments that end before the hole. Any other segment of that run is intact unless its needed entries have a gap.

An idle stream that ends before an unattributable hole stays distrusted: nothing shows that the hole had none of its entries. A number that an earlier release has recorded keeps its meaning.

**Test.** `DamageScopeTest`. Random runs now corrupt one target, wait for the offload, and lose power and another disk.
