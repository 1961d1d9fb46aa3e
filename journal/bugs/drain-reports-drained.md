# `node drain` reported a target as drained that still had records

A model tester found it on real processes of 68925da. While a drain waited for offload, the brokers and controllers restarted. The
command printed "drained" and exited with 0, with 1,000 records not offloaded.

**Cause.** The command looked for remaining work of the node in the status. A broker without metadata lists no node, and that
absence counted as no work. An undrained node without streams counted too.

**Fix.** The drain ends only if the status has `node_drained` for the node, which needs a leader, the drained mode and no stream.
A node that is not listed counts as removed only after a linearizable read. It costs nothing.

**Test.** `DrainCommandTest`, which fails without the fix.
