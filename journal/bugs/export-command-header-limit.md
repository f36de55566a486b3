# Valid expressions with many operands failed

Found by an independent model tester, on b050df6.

**Symptom.** `roost export` of 200 operands failed with `reader_unavailable`. A freeze of 256 long names was refused.

**Cause.** `Roost-Versions` exceeded the HTTP library's default limit of 8 KiB for a line. The notes `query` and `source_versions` counted toward the limit on the caller's notes.

**Fix.** The command allows 64 KiB. The longest such header has 39 KB. A freeze adds its two notes after that limit is checked.

**Tests.** `QueryCommandTest.exportAcceptsTheMostOperandsWithTheLongestNames` and `SegmentLoaderTest.aQueryOfTheGreatestLengthCanBeFrozen`.

**Cost.** The record of a freeze can be about 100 KB longer.
