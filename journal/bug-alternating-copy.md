# An endpoint that alternates between the bucket and a copy splits the objects

Open. The model that fixed [the case of an empty server](bug-alternating-servers.md) reproduced this one in the simulation: watermarks pass objects that only the copy has.

**Cause.** A copy has the claim and every other key, so no response tells it from the original. Each object exists in one of the two servers.

**What was tried.** The proof by a copied claim does not help. A proof that changes with each offload would keep the objects together, by reasoning, but in whichever
server answers first. It was not built.

**Test.** `AlternatingEndpointTest.passesNoObjectThatOnlyACopyOfTheBucketGot`, which is expected to fail.
