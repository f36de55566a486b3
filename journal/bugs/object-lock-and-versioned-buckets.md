# Object Lock and versioned buckets

The project's earlier notes derived two problems from S3's documentation. Amazon S3 was not available, so neither was reproduced.

## Signed uploads lacked a checksum header: fixed

A bucket with a default Object Lock retention refuses an upload without `Content-MD5` or a checksum header, even if its SHA-256 is
signed. Every PUT and part now has `Content-MD5`. `S3RepliesTest.signedUploadsCarryTheChecksumThatObjectLockRequires` shows the
header. The cost is a second hash of each byte on the upload threads, which was not measured.

## The planner's lease gets 50,000 versions a day: fixed

S3 throttles a bucket in which a key has millions of versions. The planner renewed its lease every 1.7 s, although only a reader
that cannot reach it looks at the time.

**Fix.** Such a reader now writes a request for a renewal into the lease, and takes the lease if the request is 2 s old. The planner reads
the lease every 400 ms, and writes only to answer. A request is a time with a leading zero, which b050df6 parses as a renewal and its
planner overwrites. The timeout must be under 2.4 s, one report's timeout plus its interval, or replacing a paused planner would take another round.

**Test.** `PlannerLeaseTest.isNotRewrittenWhileItsHolderIsReachable`. With reader processes, the lease passed on 5.3 and 5.2 s after the
planner was paused, and 2.9 and 3.1 s after it was killed.

**Cost.** The planner sends 2.5 GETs a second instead of 0.6 GETs and 0.6 PUTs. A fleet that starts after a crash waits 2 s for a planner,
however old the lease is. A store that takes over about 0.8 s for each request lets a partitioned reader take the lease. During an upgrade, a
reader of b050df6 takes it after one failed report.

Three other changes were assessed, and not built.

| Option | Objection |
| --- | --- |
| Delete the replaced version | It needs `s3:DeleteObjectVersion` on readers, and Object Lock forbids it. |
| Renew only when a member is silent | The lease would usually look expired, so one failed report would replace the planner. |
| A new key every day | Readers of b050df6 would elect a second planner during an upgrade. |

The head, its guard and a busy segment's pointer get a version for each publish in any case. A versioned bucket therefore needs the
lifecycle rule that expires noncurrent versions.
