# A certificate that cannot work was checked and reloaded

A model tester found it on real processes of 68925da. After a renewal with P-521 keys, `cluster check` passed, the brokers
reloaded, and nobody could connect. A node certificate without `serverAuth` did the same.

**Cause.** The files were validated with the JDK and as a client only. No handshake was tried.

**Fix.** Loading a node's credentials runs a handshake between its own two contexts in memory, so check, start and reload all
refuse them. A client's P-521 key still fails only when it connects, which affects nobody else.

**Test.** `UnusableCertificateTest`. Both refusals fail without the fix.
