# Load keys of lost versions were trusted

Found by an independent model tester, on b050df6.

**Symptom.** An unordered backup had `loads/` and `combined/` keys of versions that it lacked. Once new loads had reused those numbers, a lost load's repeat was
acknowledged with another load's version, and a redelivered addition added a removed id back.

**Cause.** Both kinds of key were bound to a version's number only.

**Fix.** A load key counts only if the version's own record has that load id. A stored block counts only if it has the load id of its last version and is not older
than it. Histories that diverge never converge, so the last version decides. The time catches a replay that repeats the lost load ids in their old order.

Deleting the surplus keys in `repair` was the alternative. It would protect only operators who run it before the first publish.

**Tests.** `RepeatAfterRestoreTest.theLoadKeyOfALostVersionIsIgnoredOnceItsNumberIsReused` and `anIndexBlockOfLostVersionsIsBuiltAgain`.

**Cost.** One GET for each block that a process loads, and one for a repeat of an old load. No format changed.
