# Parts whose keys contain `//` were omitted

Found by an independent model tester.

**Symptom.** A prefix with `opt-outs//part-1.csv` loaded without that part.

**Cause.** An empty name counted as hidden, to skip directory markers such as `day=2/`, and that applied to every component
of a key.

**Fix.** Only an empty last component is a marker.

**Test.** `ExportListingTest.consecutiveSlashesHideNoPartOrMarker`.

**Cost.** None.
