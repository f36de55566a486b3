# A restore of the whole bucket reused version numbers (partly fixed)

The project's own earlier notes listed it as a limit.

**Symptom.** After a restore in place and one publish, `opted-out@>=2` was answered from another version 2, which lacked an id that
the first one had.

**Cause.** All evidence was in the objects' content, which a restore takes back. A server that ran through the restore also wrote
its store id into the restored bucket, so bound clients accepted the new numbers.

**Fix.** A copy through the S3 API cannot keep modification times. `guard/origin` holds a nonce, and publishers record its time
for each store address. While a version's object uploads, `RestoreGuard` compares the two, and a difference fails the load before its
CAS. So no number is reused, and `@>=2` gets `version_not_found`, until `roost rebuild-catalog` in the documented steps confirms
the restore. Running servers see the same change and retire their store ids. From then on, no reader accepts a bound client that
has seen a version of the original.

| Other option | Assessment (none was built) |
| --- | --- |
| The time of `guard/conditions` | That key is empty and is created again after a loss, which would stop all publishes. A nonce tells a new key from a copied one. |
| One recorded time for all addresses | Every staging copy would refuse publishes, although its clients have seen no version of the original. |
| Readers refuse an unconfirmed restore | A job that rewrites every object, as for a new encryption key, would stop all queries. |
| The restore skips version numbers | The higher number still satisfies `@>=N` without the id, unless readers also refuse the skipped range. The highest lost number is unknown, so the range must be huge, but verification, load id blocks, collection and repair all rely on one record for each number. |
| A last-seen version that names its object | For bound clients the retired store id has the same effect. A bare `@>=N` has no room for an object. |

**What no design can detect.** A restore of the store's disks keeps every byte and time, so a new process gets exactly the replies
that it would have got at the time of the backup. The same holds here for a backup from before `guard/origin` existed.

**What else remains.** After a confirmed restore, numbers are reused. A bare `@>=N` or `@N` that was saved before it, and is sent by
an unbound or restarted client, equals a request for the new version N. Only skipped ranges could separate them.
`tools/known-issues/test_wrong_answers.py` shows both remainders. The guard also misses [a restore of only the changed keys](incremental-restore-undetected.md),
a publisher whose endpoint has a spelling that
none used before the backup, and a restore within the second of the first publish.

**Tests.** `StoreCopyTest.aRestoredBucketReusesNoVersionNumberUntilTheRestoreIsConfirmed`,
`serversThatRunThroughARestoreRefuseTheirEarlierClients` and `aLostOrCorruptOriginKeyIsNoRestore`.

**Cost.** One GET per version, in parallel with its upload, a second for a process's first version, and two per server every 5 s.
Rewriting `guard/origin` in place stops publishes until `roost rebuild-catalog`, and needs a restart of the clients.
