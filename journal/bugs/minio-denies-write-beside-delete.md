# MinIO denied a write beside a delete

**Found by** CI: `check-store` once reported a 403 for one of its own PUTs on MinIO, whose credentials allow everything.

**Cause.** MinIO keeps a key's prefixes as directories, and a delete removes those that it has emptied. A write that is creating or entering
such a directory then fails with `AccessDenied`. Roost took that for a permanent refusal, which callers see as `internal`.

af2b2c16 only inferred this. It was then confirmed on one MinIO node of 2025-01-20, with plain clients that each put and delete keys of their own in one directory:

| Clients | The directory keeps a key | PUTs | 403 |
| --- | --- | ---: | ---: |
| 2, two runs | No | 8,389 | 7 |
| 4 | No | 7,014 | 3 |
| 2 | Yes | 18,000 | 0 |
| 4 | Yes | 1,435 | 0 |

One denied key was examined: it did not exist, and an immediate repeat succeeded. No GET or DELETE failed.

**The same race elsewhere**, from reading the code. None of these was seen to fail.

| Directory | Deletes that can empty it | What a denied write cost |
| --- | --- | --- |
| `history/NAME/updates/`, and the id index | The expiry of an idle segment's last update ids | An update, or a step of indexing, failed |
| `data/NAME/` | The collection of a deleted segment | The load that created it again failed |
| `gc/NAME/`, `gc/` | The deletion of marks by another collector | One collection of that segment, or the mark of a policy change |
| `members/v1/` | The last reader's exit | One attempt to register |
| `catalog/pending/`, `catalog/leaders/proofs/` | Each hint or proof is deleted soon | One hint or proof |

**Fix.** `S3ObjectStore` sends a PUT, or the completion of a multipart upload, up to four times while the answer is `AccessDenied`. The denied attempt wrote nothing,
so a condition keeps its meaning. `StoreChecker` also still writes its kept key first, because it makes 1,000 writes in that directory.

| Rejected | Why |
| --- | --- |
| A kept key in each directory | One more object for each segment, which every listing, backup and earlier release would have to ignore |
| Treat `AccessDenied` as transient | A missing permission would show only after the retry timeout, as `store_unavailable` |
| Repeat only if the `Server` header names MinIO | A proxy replaces that header |

**Cost.** A write without permission takes four requests instead of one. The race was not reproduced for multipart uploads, or on distributed MinIO.

**Tests.** `S3RepliesTest.writeIsRepeatedAfterAccessDenied`, and `StoreCheckerTest.concurrentDeletesNeverEmptyTheirDirectory` for af2b2c16.
