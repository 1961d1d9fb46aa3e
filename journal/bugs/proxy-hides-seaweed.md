# A proxy disabled the fixes for SeaweedFS

A model found it by reading. Behind a proxy that replaces the `Server` header, `verify` and `restore` could miss a stream [after delete markers](delete-markers-end-listing.md), and a [copy of a missing marker](seaweed-copy-of-missing-marker.md) did not fail as missing.

**Cause.** Only that header identified the server.

**Fix.** `x-amz-request-id` identifies it too. SeaweedFS 4.18 forms it from the time in nanoseconds and four random bytes, as its source and a real server's responses show. Proxies replace `Server` by default, but have no reason to change that header.

Not chosen: `ListObjectVersions` on every unknown server. That needs another right, and not all servers have it.

**Cost.** Another server with such IDs would be treated as SeaweedFS, and need that right.

**What remains.** A proxy that replaces both headers.

**Tests.** `VersionListingTest.findsThatObjectBehindAProxyThatReplacesTheServerHeader` and `listsNoVersionsOfAnotherServerBehindAProxy`.
