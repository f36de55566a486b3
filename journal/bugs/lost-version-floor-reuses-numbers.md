# A restored store that lost its version floor reused numbers

Found by an independent model tester.

**Symptom.** `guard/version-floor` was deleted after a restore. The next load got a number that the original had acknowledged, and `@>=2` answered without that version's ids.

**Cause.** A missing key meant that the store had never been restored.

**Fix.** The floor is then taken from `guard/restore-audit`, which every restore and confirmation writes. A backup also accepts lower versions only after the floor has risen, and no longer after any change.

**Rejected.** Refusing writes as for a corrupt floor, since the right value is known.

**Cost.** One more read by each publisher process of a store that was never restored, beside its check of the origin.

**Test.** `RestoreTest.aRestoredStoreThatLosesItsFloorStillSkipsTheNumbers`.
