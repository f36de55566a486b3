# A repeat in another process got a new start version

The project's own earlier notes recorded it as a limit. An independent model tester reproduced it on b050df6.

**Symptom.** A removal's writer died, an addition of its id was acknowledged, and another client repeated the removal's load id. The repeat
erased the id.

**Cause.** The store had no record of a load id that had not won.

**Fix.** The first attempt, or the client's read of its start version, stores that version under the load id (`StartRecords`). Every attempt
uses that one. See [load-start.md](../decisions/load-start.md).

**Tests.** `LoadStartTest.repeatInAnotherProcessKeepsTheFirstStart`, `RequestIntegrityTest.readOfAStartVersionBindsItsLoadId`.

**Cost.** A verified pointer read, a GET, a PUT and a permanent object for each load id that a caller chose, except an addition's. A
conflict is final for its load id.
