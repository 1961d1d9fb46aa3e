# A certificate that every broker refused was reported as an outage

A model tester completed a rotation of the authority without one client. Its requests timed out with `UNAVAILABLE`, and commands exited with 5 instead of 8. So did a certificate of another cluster. 68925da has the bug too.

**Cause.** The server closed the socket while `SslHandler` was still reporting the failure or the client's `HELLO`. The handler writes its alert, or the server's own `HELLO`, only afterwards, so the client saw a close without a cause.

**Fix.** `NettyConnection` closes a refused TLS connection in the next task of its loop.

**Tests.** `AuthenticationTest.tellsAClientThatItsAuthorityIsNotTrusted` and `tellsAClientThatItBelongsToAnotherCluster`.
