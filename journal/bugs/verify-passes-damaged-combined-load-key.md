# `verify` and `repair` ignored the keys of combined loads

Found by an independent model tester.

**Symptom.** With corrupt keys under `additions/`, both passed, and each redelivery of those loads got `corrupt_data`.

**Cause.** The audit checked only the key of a record's own load id.

**Fix.** It checks the key of each combined load, and the repair writes it again from the record. A missing key is damage only within the range that collectors have recorded as written, which is read first.

**Cost.** One read for each combined load in the history, in `verify` and `repair`.

**Test.** `HistoryDamageTest.aDamagedKeyOfACombinedLoadIsWrittenAgain`.
