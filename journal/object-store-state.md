# The state of the object store

## Problem

A broker reported the first failure since its last upload, for 30 s after the last one. On e377bc5, the three cases of
`ObjectStoreStatusTest` failed: the problem remained after a recovery, a timeout was shown while requests were refused,
and an outage of an idle cluster was not shown.

## Options

- A shorter expiry. It hides an outage whenever traffic pauses, and still outlasts a recovery.
- One state for all requests. A bucket that lists but refuses uploads would alternate.
- The latest result of each operation, with probes. Chosen, as `MonitoredObjectStore`.

A result counts only if no later request has been answered, because a timeout arrives 4 s after the state that caused it. A
missing or corrupt object is an answer of a working store.

An idle broker only lists: a periodic upload would leave a locked version each time in a bucket with Object Lock. The
upload probe waits until real uploads have stopped, or its success would hide that large requests fail.
