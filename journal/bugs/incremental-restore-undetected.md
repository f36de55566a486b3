# A restore that copied only changed keys was not detected (fixed, except within a minute)

Found by an independent model tester, in the review of [the restore guard](whole-bucket-restore.md).

**Symptom.** After a restore in place by a sync tool, the next publish reused a version number. A bound client that saw id 7 in
version 2 got false from the new version 2.

**Cause.** `guard/origin` and `guard/conditions` never change, so such a restore keeps their times.

**Fix.** A second marker does change. Under `guard/origin-renewals/`, each store address has a nonce and a record of its time, and publishers replace the nonce once it is 30 s old.
The sync tool has to put the earlier nonce back, which gives it another time than the recorded one. As with the origin, that compares two times of one write for equality, so no clock can cause a refusal.

| Other option | Assessment |
| --- | --- |
| A pointer that is newer than its record and settings | So is every pointer after a repair or `roost restore`, and after a step of the store's clock. |
| Renew the origin itself | It identifies the store for connections, store ids and backups. |
| Renew for every version | Exact, but three more sequential round trips for each version, on one key for all segments. |

**Remainder.** A process checks every 30 s. So the restore is missed if no load followed the copy by more than a minute, or if the copy read the two keys during a renewal. A writer that runs through the restore, against the manual, notices up to 30 s late.
`tools/known-issues/test_wrong_answers.py` shows the first. A restore of disks or to a new address still gives the same replies as the original did.

An independent model tester showed two more: a copy from 0.6.0 has no marker, and a marker only changes with loads at its own spelling of the endpoint. Both stay open.
One marker for all addresses would make every staging copy refuse loads, and deleting a marker leaves no trace.

**Cost**, counted. Two GETs in parallel with a version's other checks, once in 30 s for each process. If the marker is due, a process's first version waits for three more requests beside its upload; later ones do not wait.

**Tests.** `StoreCopyTest.aRestoreOfOnlyTheChangedKeysIsRefusedUntilItIsConfirmed` and `aDamagedRenewedMarkerIsNoRestore`.
