# A second `publish-all` overwrote a newer load

Found by an independent model tester, on b050df6.

**Symptom.** The repeat after exit code 5 replaced a version that had been acknowledged between the runs.

**Cause.** The repeat read a new start version.

**Fix.** The store keeps each load id's first start. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `PublishAllCommandTest`.
