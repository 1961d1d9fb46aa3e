# `restore` accepted a claimed `cluster_id`

A model tester repeated a restore with the id of a drill. It exited with 0, and the brokers then refused the bucket.

**Cause.** It checked only the cluster's prefix, and not the markers.

**Fix.** It refuses an id that has any claim or vote.

**Cost.** None.

**Test.** `DamagedStreamRestoreTest`.
