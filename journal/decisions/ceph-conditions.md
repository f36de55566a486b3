# Ceph could not publish

**Symptom.** On Ceph RGW 16.2.15 a publish ended in `outcome_unknown`. `check-store` reported "0 of 32 writers won" and "a conditional read ignored If-None-Match".

**Causes.** Ceph compares `If-Match` with the ETag without its quotes, and its 304 has no ETag. The start-up probe sent only unmet conditions,
which a store that refuses everything passes.

| Option for `If-Match` | Result |
| --- | --- |
| Never quote it | Simplest, but Amazon S3 cannot be tested here, and the standard requires the quotes. |
| Let the probe choose a form | State in the store client, and two forms to test on each store. Not built. |
| **No quotes with `--endpoint`** | Passes on Ceph, SeaweedFS, MinIO and the test store. Amazon S3 gets the same bytes as before. |

A 304 without an ETag now counts if it has `x-amz-request-id`. A proxy's bare 304 [still proves nothing](../bugs/empty-200-acknowledges-missing-object.md).
Before, each poll on Ceph read its object a second time.

**The probe.** A met condition needs a write that succeeds. It cannot use `guard/conditions`, whose time identifies the store. Repeating it in every
command would add a round trip to each publish and a version to versioned buckets, so an empty key records each endpoint that passed. Later commands
send one more GET, in parallel with the others. A store that breaks behind a known endpoint is found only by `check-store`. My first version kept the
endpoint in the object's content, which failed the test that `verify` detects a flip of any stored byte.

**Test.** `tools/compatibility/check-store-server` fails on Ceph with a37d18da, and passes now on Ceph and SeaweedFS, including a collection after the retention time. Without that wait it takes 80 s on two cores, and Ceph needs 75 packages, so CI does not run it.
