# A reset during the TLS handshake was reported as a denial

A model tester's proxy reset a client's first connection during the handshake. 18 of 300 requests failed at once with `PERMISSION_DENIED`, although the credentials were valid.

**Cause.** Netty's `SslHandler` wraps a failed socket write in an `SSLException`, and `TlsSession.findRefusal` took each of those for a refusal.

**Fix.** An `SSLException` around a plain `IOException` is a lost connection, so the request waits for the redial. If a real refusal makes the write fail, a later dial reads its alert.

**Test.** `TlsRefusalTest`.
