# AWS credentials and SSE-KMS

**Problem.** Brokers took only static keys from `cluster.yaml`, which every host has. `cluster init` copied temporary keys without
their session token, so they could never work. Nothing here was run against AWS: the evidence is the source of SDK 2.59.7, and mocks.

| Option | Result |
|---|---|
| A configuration key for each source | Not built. It repeats the SDK's variables, which operators already know. |
| Expand `${NAME}` in the file | Not built. It gives no refresh, and `cluster check` runs in another environment than the node. Such a value is refused. |
| The SDK's default chain, as it comes | Rejected from its source. It keeps the first provider that ever succeeded. If STS fails once at startup, a broker with a web identity keeps the instance's role until it restarts. |
| The default chain, from its start for each request | Chosen first, and [replaced](bugs/credential-source-falls-through.md). Providers cache, so two uploads made one STS request. While a source fails and has nothing cached, a later one still supplies another identity. |

- Web identity and `role_arn` need the module `sts` at run time, although nothing imports it.
- The chain's error starts with the names of its six classes, and the status keeps 200 characters. So the store puts the cause first.
- Without a region, the SDK's STS client uses the public endpoint, whatever `AWS_ENDPOINT_URL_STS` says. `CredentialsChainTest` therefore runs the store
  in a child process with an empty environment, a region, and a hosts file without names.
- `cluster init` still copies permanent keys from its environment, because the manual of 0.1.0 relies on that. It now says so.

## SSE-KMS

Under SSE-KMS an ETag is not the content's MD5. The store only tests that an ETag is present, to tell S3 from a proxy's page. `S3UploadTest` answers
with ETags that look like an MD5 and are wrong: uploads and reads pass, with a configured key and with a bucket's default. The CRC32C header is that of the plaintext.

An S3-compatible server can ignore the encryption headers. An upload without the confirming response header fails, so the status shows it. That
object has been stored unencrypted by then, so [an empty one goes first](bugs/ignored-sse-kms-stores-records.md).
