# A reader's window

**Problem.** In `broker-kill.yaml` at the full rate with TLS, the zone's remaining broker follows every stream, and acknowledgements take 30 to 50 ms. The hot stream's readers then fell 10 s behind.
A window of 2 MiB carries 85 MB/s only while a round trip takes under 20 ms. Once a reader had left the tail cache, its reads from the targets added to that broker's load.

| Option | Cost |
|---|---|
| A fixed 16 MiB | 768 MiB for a client with 48 readers that it does not poll. |
| **What the application consumed in the last 100 ms, from 2 to 16 MiB** (`41a25b3`) | A reader that stops keeps what it has prefetched. One that never was fast holds 2 MiB, as before. |

A limiting window grows as long as a round trip takes under 100 ms, like TCP's receive window.

**Result.** After an owner's kill without TLS, readers were at most 0.66 s behind. That is one run with other settings, so the gain by itself is not measured.
