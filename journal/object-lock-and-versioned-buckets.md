# Object Lock and versioned buckets

The project's earlier notes derived two problems from S3's documentation. Amazon S3 was not available, so neither was reproduced.

## Signed uploads lacked a checksum header: fixed

A bucket with a default Object Lock retention refuses an upload without `Content-MD5` or a checksum header, even if its SHA-256 is
signed. Every PUT and part now has `Content-MD5`. `S3RepliesTest.signedUploadsCarryTheChecksumThatObjectLockRequires` shows the
header. The cost is a second hash of each byte on the upload threads, which was not measured.

## The planner's lease gets 50,000 versions a day: open

S3 throttles a bucket in which a key has millions of versions. Three changes were assessed, and none was built.

| Option | Objection |
| --- | --- |
| Delete the replaced version | It needs `s3:DeleteObjectVersion` on readers, and Object Lock forbids it. |
| Renew only when a member is silent | The lease would usually look expired, so one failed report would replace the planner. |
| A new key every day | Readers of b050df6 would elect a second planner during an upgrade. |

The head, its guard and a busy segment's pointer get a version for each publish in any case. A versioned bucket therefore needs the
lifecycle rule that expires noncurrent versions.
