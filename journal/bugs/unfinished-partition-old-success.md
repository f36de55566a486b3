# An earlier job's `_SUCCESS` admitted a half-written partition

Found by an independent model tester.

**Symptom.** `publish export/day=2` loaded 2 of 4 ids while the job was running. The root of the same export was refused.

**Cause.** The check of an input's ancestors tested only that `_SUCCESS` exists. It also looked only for `_temporary`, and
read no manifest.

**Fix.** Both checks share `DirectoryMarker.coversParts`, which compares timestamps, so a finished partition still loads
during a later job. Ancestors are probed for every kind of staging directory. A partition is compared with a `_SUCCESS`,
`_metadata` or `manifest` above it that lists any of its parts. A manifest with another name, such as Athena's, is found only
inside the input.

**Test.** `ExportListingTest.anEarlierSuccessMarkerDoesNotCoverALaterPartition` and
`aPartitionMustHaveThePartsThatAManifestAboveItLists`.

**Cost.** Five more listings for each partition level above an `s3://` input.
