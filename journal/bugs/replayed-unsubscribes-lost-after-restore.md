# Replayed unsubscribes were acknowledged and not applied

Found by an independent model tester, on b050df6.

**Symptom.** A restored backup had the records of three additions but not their objects. The operator published the last export with
`--allow-removals` and replayed the events. Each got 200 with its old version, and none was in the list.

**Cause.** Only a rollback counted as undoing an addition. A replacement with `allow_removals` drops ids on purpose, so a redelivery must not add them back.
Afterwards, nothing tells that from a replacement whose caller never saw the ids.

**Fix.** The difference is recorded when it is known. A replacement or deletion verifies its base's object. If that is missing or corrupt, its record gets
`rollback_of=0`: it derives from no earlier version. Replayed additions then apply again, and other repeats get `conflict`, as after a rollback.

**Wrong guess.** Four corrupt reads in a row seemed to prove a corrupt object. The fault test, which damages up to half of all responses, then marked an intact one, and redeliveries
were applied twice. The mark now needs eight failed verifications of four reads each, over 2 s, two of which fail alike.

**Rejected.** Refusing the replacement would leave no remedy for a segment without any readable object. Naming the last readable version instead of 0
would still lose additions between the export and that version.

**Tests.** `RepeatAfterRestoreTest`, including `theReplacementOfAnIntactObjectUndoesNothing` for ordinary use.

**Cost.** One ranged GET for each replacement or deletion of an existing segment. If the segment ever had an addition, it is a download of the whole base.
A publisher of b050df6 ignores the mark.
