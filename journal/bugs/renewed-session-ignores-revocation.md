# A revocation missed a renewed TLS session

Found by a model tester. A connection had replaced its TLS session, and so outlived its first certificate. The revocation of the second one did not close it.

**Cause.** The connection kept the serial number of its first session.

**Fix.** Each renewal updates it, and the broker checks the new certificate at once. The audit log gets the same number. Closing connections instead of renewing them was rejected, since it interrupts busy clients.

**Test.** `TlsRenewalTest.reportsTheCertificateOfTheRenewedSession`.
