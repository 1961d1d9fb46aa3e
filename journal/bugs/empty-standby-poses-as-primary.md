# An empty standby poses as a primary

A model found it by reading, and showed it on real processes. A new standby has no term until it reaches its primary, and a cluster without a term counts as a primary of its own lineage.
A client that listed both clusters kept whichever answered first. With the link between them cut, 2 of 4 `produce` commands failed with "stream orders does not exist", although the primary was healthy.

**Fix.** A broker with the key `primary`, in a cluster that has never had a stream or a term, announces a standby without a lineage. The client's usual rule for a standby then applies, and `cluster status` still works there.
The client checks the lineage when the standby announces one. `EmptyStandbyTest` has the cases; two of them failed before.
