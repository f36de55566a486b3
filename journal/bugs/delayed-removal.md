# A removal at a paused writer erased a later addition

The project's own earlier notes recorded it as a limit. An independent model tester reproduced it on b050df6.

**Symptom.** A removal waited at a paused writer while the other acknowledged an addition of its id. The removal then succeeded.

**Cause.** A load started when the writer read it.

**Fix.** It starts at the kernel's receive time. A TLS caller cannot send during the pause, so the time that its connection waited counts
too. [load-start.md](../decisions/load-start.md) has the design.

**Tests.** `LoadStartTest.pausedLoadUndoesNoLaterOneWhateverTheClockSkew`, `ArrivalOrderTest.requestThatWaitsInAStallUndoesNoLaterLoad`.
`UpdateChecker` now fails a late removal, which it only counted.

**Cost.** See [load-start.md](../decisions/load-start.md).
