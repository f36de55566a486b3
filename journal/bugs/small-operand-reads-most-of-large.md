# `small AND large` read half of `large` once `small` exceeded 2 MiB

Found by an independent model tester.

**Symptom.** With 2.3 MiB in 300 scattered chunks, a count read 120 MiB of a 256 MiB operand.

**Cause.** A directory gives only each page's first and last key. An operand was read first for its exact keys only if it took at most a sixteenth of the scan and at most 2 MiB.

**Fix.** A count, and so the counting of a split or a Roaring export, no longer has the second limit.

**Not fixed.** Scans that list ids keep it. A page may stop after a few chunks, and would read the whole small operand for each request. Lifting it there needs exact keys that are read a window at a time, which was not attempted.

**Cost.** If the exact keys prune nothing, the count reads its small operands twice: at most a sixteenth more for each.

**Test.** `ScanServiceTest.aScatteredOperandOfSeveralMibPrunesACount`. `expectedFailureAScatteredOperandOfSeveralMibPrunesAnExport` shows the rest.
