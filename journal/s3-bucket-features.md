# Object Lock, versioning, tiers and late uploads

None of this was run against AWS.

| Problem | Options | Chosen |
|---|---|---|
| With a default retention, S3 refuses a PUT that has neither `Content-MD5` nor an `x-amz-checksum-` header. | MD5 is a slow pass. Several servers reject the SDK's trailer. | A CRC32C header, computed over the upload's own buffers. |
| Each retention sweep listed from the prefix, behind all delete markers. | Listing only from the last start never finds a late upload. | From the last start, and the whole prefix at doubling intervals (`ExpirySweeper`). A new owner needed [another fix](bugs/delete-markers-stop-offload.md). |
| Retention copied the checkpoint at the new start before it deleted anything, so an archived object stopped it for good. Found by reading. | A restore request takes hours, and needs another permission. | It skips the copy, and keeps that one object. |
| A deleted stream was swept again after 7 s, but an upload can be queued for 20 s. | No timer suffices: an owner that is cut off uploads at any time, and may die before it learns of the deletion. | The bucket is compared with each tombstone at doubling intervals, up to a day, without end. |
