# A revoked administrator can declare a controller lost in an isolated zone (open)

Found by a model tester. A zone was cut off during `rights revoke`. Its broker still accepted the revoked administrator's `node declare-lost --force` for a controller.

**Cause.** `ClientAuthorizer` exempts each `ControllerCommand` from the [lease](stale-broker-forwards-revoked-client.md), and checks it against the broker's last rights. The manual named only `cluster status`.

**Why it is open.** The declaration exists to restore a lost quorum. With a lease as its condition, it would fail whenever the targets of two zones are down too, and that change to the recovery procedures has not been tested.

**Test.** `RevokedCommandTest.isolatedBrokerForwardsNoDeclarationOfAFormerAdministrator` is expected to fail.
