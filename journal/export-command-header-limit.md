# Valid expressions with many operands failed

Found by an independent model tester, on b050df6.

**Symptom.** `roost export` of 200 operands failed with `reader_unavailable`.

**Cause.** `Roost-Versions` exceeded the HTTP library's default limit of 8 KiB for a line.

**Fix.** The command allows 64 KiB. The longest such header has 39 KB.

**Test.** `QueryCommandTest.exportAcceptsTheMostOperandsWithTheLongestNames`.

**Cost.** None.
