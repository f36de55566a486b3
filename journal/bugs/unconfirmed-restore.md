# A restore by another tool that nobody confirms reuses version numbers (open)

An independent model reader listed it from the journal. [The guard](whole-bucket-restore.md) detects a restore by the modification time of `guard/origin`. It misses four kinds.
Each was examined again, and no code was changed.

| Restore | Why it is missed |
| --- | --- |
| Of disks | No fix is possible. Every byte and time is as it was at the backup, so a new process gets the replies that it would have got then, when it had to publish. |
| To a new address or spelling | The store equals a staging copy, which must accept publishes. Only the operator knows whether the original is gone. |
| Within the second of the first publish | The store reports times in seconds, so this equals a restore of disks. |
| Of [only the changed keys](incremental-restore-undetected.md) | A partial check is possible; see below. |

**The check that was not built.** A pointer that was put back is newer than its record and its settings. The earlier objection, that a stopped collector leaves the same state, can be met:
its settings are also behind the pointer's revision. Three others remain:

- A store's clock may jump between a pointer and its record, and `roost restore` writes pointers last. The check needs a tolerance, and any tolerance both misses restores and refuses healthy segments.
- The tool rewrites the settings too if they changed, and then they can be the newer key.
- It deletes a segment that was created after the backup, which leaves no key to compare.

So the operator would still have to confirm each restore, which alone ends the bug. `roost restore` needs no confirmation.

**Tests.** `test_a_saved_version_detects_a_restore` and `test_a_saved_version_detects_a_restore_of_disks` in `tools/known-issues/test_wrong_answers.py`. Their unconfirmed variants are strict expected failures.
