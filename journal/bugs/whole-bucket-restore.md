# A restore of the whole bucket reused version numbers

The project's own earlier notes listed it as a limit.

**Symptom.** After a restore in place and one publish, `opted-out@>=2` was answered from another version 2, which lacked an id that
the first one had.

**Cause.** All evidence was in the objects' content, which a restore takes back. A server that ran through the restore also wrote
its store id into the restored bucket, so bound clients accepted the new numbers.

**First fix.** A copy through the S3 API cannot keep modification times. `guard/origin` holds a nonce, and publishers record its time
for each store address. While a version's object uploads, `RestoreGuard` compares the two, and a difference fails the load before its
CAS. So no number is reused, and `@>=2` gets `version_not_found`, until `roost rebuild-catalog` in the documented steps confirms
the restore. Running servers see the same change and retire their store ids. From then on, no reader accepts a bound client that
has seen a version of the original.

| Other option | Assessment |
| --- | --- |
| The time of `guard/conditions` | That key is empty and is created again after a loss, which would stop all publishes. A nonce tells a new key from a copied one. |
| One recorded time for all addresses | Every staging copy would refuse publishes, although its clients have seen no version of the original. |
| Readers refuse an unconfirmed restore | A job that rewrites every object, as for a new encryption key, would stop all queries. |
| The restore skips version numbers | The higher number still satisfies `@>=N` without the id, unless readers also refuse the skipped range. The highest lost number is unknown, so the range must be huge, but verification, load id blocks, collection and repair all rely on one record for each number. It became the second fix. |
| A last-seen version that names its object | For bound clients the retired store id has the same effect. A bare `@>=N` has no room for an object. |

**Second fix.** After the confirmation, numbers were still reused, so a saved `@>=N` or `@N` was answered with other ids. The confirmation
now writes a floor, which every publisher reads during its upload. A segment below it first gets a gap in its pointer, and `VersionGaps`
replaces each `version + 1` and each loop over numbers. A reader answers `@>=N` across a gap only after it has read the record of N.
`rebuild-catalog --restored` confirms the restores that nothing reveals.

| Choice | Reason |
| --- | --- |
| The floor comes from the clock, not from a counter | Two restores of one backup would count the same. |
| Publishers add the gap, not the confirmation | Segments that the backup lacks, and damaged ones, need it too. No object is copied. |
| Gaps end at multiples of a million | A reader sees from the two numbers whether it must look, so the catalog's format and the checks of other stores are unchanged. A repair can infer a gap that it lost with the pointer and the settings. |
| The gap's first number has a record | It exposes a copy of the pointer from before the gap, as a successor's record would. |
| A pointer with a gap has format version 2 | An earlier release would repair it as corrupt, and write a record for each skipped number. |

Two versions of it failed their tests. The floor was first at least 10^9 above the previous one: two restores of one backup within 1,000 s of an earlier
restore then got the same floor, in 79 of 300 random histories. And on real processes, a backup that was copied during additions had the records of
versions 19 to 22 without their objects. After `repair --object` with version 18, `@>=19` lacked its id. That repair now starts the gap after its object.

**What no design can detect.** A restore of the store's disks keeps every byte and time, so unless the operator confirms it, a new process gets exactly the replies
that it would have got at the time of the backup. The same holds here for a backup from before `guard/origin` existed.
`tools/known-issues/test_wrong_answers.py` shows it. The guard also misses [a restore of only the changed keys](incremental-restore-undetected.md),
a publisher whose endpoint has a spelling that none used before the backup, and a restore within the second of the first publish.

**Tests.** `StoreCopyTest.aRestoredBucketReusesNoVersionNumberUntilTheRestoreIsConfirmed`,
`serversThatRunThroughARestoreRefuseTheirEarlierClients` and `aLostOrCorruptOriginKeyIsNoRestore`; `VersionGapTest`; `SkippedVersionTest`.

**Cost.** A new segment's upload waits for the check. After a restore, each segment's first version is uploaded twice, and earlier releases cannot use the segment.
Two GETs per version, in parallel with its upload, two more for a process's first version, and two per server every 5 s.
Rewriting `guard/origin` in place stops publishes until `roost rebuild-catalog`, and needs a restart of the clients.
