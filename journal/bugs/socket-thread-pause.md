# Two faults of the socket thread

A model found both in its review of the [socket thread](../socket-thread.md). The tests block that thread on real sockets.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A pause of the thread counted as silence of every dialed peer | The event loop counted ticks while nothing read the sockets | After two silent ticks, a tick counts only if the thread has polled since the previous one | `IdleTimeoutTest.countsNoSilenceWhileOwnSocketThreadIsPaused` |
| `NettyRuntime.close` dropped queued output | The output waited for the thread to confirm the previous write | The stop waits for the confirmations, and writes again | `ConnectionTest.writesOutputBehindUnconfirmedWriteWhenRuntimeCloses` |

A peer still closes the connection if the pause exceeds its own idle timeout, as after a pause of the whole process.
