# Combined additions lost their sources and notes

The project's earlier notes recorded it.

**Symptom.** Additions that shared a version with a removal had only the removal's source and notes in the history. Other batches cut their sources after 1,024 characters.

**Cause.** The version took the options of one load.

**Fix.** Updates share a version only if their notes are equal and all their sources fit. The version lists each distinct source.

**Test.** `UpdateBatchTest.aCombinedVersionKeepsEverySourceAndNote`.

**Cost.** A removal with other notes gets its own version. A stream with a different source for each event makes records up to 64 K characters longer.
