# TLS keys change before their limits

## Problem

RFC 8446, section 5.5, limits an AES-GCM key to 2^24.5 full records, or 389 GB. A link between servers carries that in 81 minutes at 80 MB/s,
and no key ever changed. A client with the JDK's engine did change its keys, at 2^37 bytes, but could lose its connection by it: with that limit
lowered to 2^24, two replays lost 6 and 9 connections, and stalled for up to 243 ms.

## What the libraries do

| Library | Read in | Behaviour |
|---|---|---|
| BoringSSL | `tls13_both.cc` | Answers a `KeyUpdate`, and sends none by itself. It aborts after 32 updates without application data between them. |
| netty-tcnative 2.0.85 | The native methods of `SSL`, and the library's symbols | No method calls `SSL_key_update`, and the library does not export it. |
| JDK 25.0.3 | `SSLEngineImpl`, `SSLCipher`, `KeyUpdate` | `beginHandshake` requests an update of both directions. Past `jdk.tls.keyLimits`, it requests one for each received record until the answer arrives (JDK-8329548). |

So two servers cannot update their keys within one session.

## Options

| Option | Why not |
|---|---|
| ChaCha20-Poly1305, which has no such limit | It has no instructions of its own, and the cipher is already 10% of a broker's loop. Not measured. |
| The JDK's engine on the servers | 1.4 GB/s, against 3.8 for BoringSSL |
| Call `SSL_key_update` at its offset in the library | It depends on one build of a dependency. |
| Close and dial again | The target leaves each ensemble, so every stream rolls. |
| Move to a second TCP connection | It needs a token and a slow start, and a load balancer can send it to another process. |
| **A second TLS session on the same socket** | Chosen. |

## Choice

After 2^36 bytes in either direction, the dialing end starts a new session, whose handshake travels in frames of the current one. So the old
session authenticates the new handshake, no message waits for it, and nothing above the transport notices. Each direction then switches at one
separator byte between two records. That byte is needed because `SslHandler` decrypts all the records of a read at once. It is not authenticated, so
the last frame of the old session announces it; otherwise a proxy could drop the last messages unnoticed.

The accepting end completes the handshake last, so the switch waits for its `RENEWAL_READY`. If the dialing end switched at its own completion, its messages would
wait for the verification of its certificate.

A renewal precedes the JDK's default limit. An application can lower that limit, so an end with the JDK's engine also requests one update after
an eighth of it. The input in flight must be less than the other seven eighths.

## Clients of 6385c03d

They know no renewal, and a server cannot request an update. So it closes their connection at 2^38 bytes, which is under the RFC's limit even for records of 16 bytes,
and they reconnect. An old client with the JDK's engine can still lose its connection at 2^37 bytes in a replay. Closing before that would
cost the same reconnect, and also to the clients whose update succeeds.

## Test

`TlsRenewalTest` runs all pairs of providers through a proxy that counts the separators, with numbered messages at full speed.
