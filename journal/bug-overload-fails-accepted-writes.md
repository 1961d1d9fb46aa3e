# Overload fails accepted writes (open)

A model found it in a review of tests that had been narrowed. In the simulation, four times the capacity with a small limit on
uncommitted bytes left 1,232 writes unknown, and a sudden loss of capacity 3,167.

**Cause.** The client infers the capacity from late acknowledgements, so it has already accepted more than can commit within the
write timeout.

**Fix.** Not tried yet.

**Test.** The two `OverloadTest.failsNoAcceptedWrite` cases have the strict assertions, and are expected to fail.
