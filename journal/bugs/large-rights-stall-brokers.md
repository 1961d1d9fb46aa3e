# Large rights stalled all brokers

Found by a model tester. Applying the rights of 60,000 clients caused 87 changes of owner and 220,000 failed writes.

**Cause.** The broker's loop parsed the whole table four times, and built a policy of it three times with `Map.copyOf`, whose linear probing is slow for similar names.

**Fix.** `AccessPolicy` indexes the table, and parses a client's rights when it first needs them. The audit log formats only as many changes as fit, and names are checked without a regular expression.
In the simulation, on a busy machine, a broker's longest iteration fell from 2.5 to 6.0 s of CPU time to 43 to 141 ms, and from 4,200 allocated bytes for each client to 780.
The loop still decodes, checks and encodes the whole table. Moving that to another thread, or sending only differences, was not tried.

**Test.** `LargeRightsTest`.
