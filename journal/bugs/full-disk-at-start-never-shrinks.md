# A reader that started on a full file system never shrank its disk cache

Found by an independent model tester.

**Symptom.** The reader dropped 64 MiB of runs from its index, but its files kept their length, and no space became free.

**Cause.** The files are truncated when the capacity falls. It was 0 after opening them, so the first measurement was never a fall, and later ones gave the same value.

**Fix.** Opening the files sets the capacity to their extent, as the class's invariant requires. That covers a reopening after a failure too.

**Cost.** None. **Test.** `DiskFaultTest.shrinksItsFilesIfTheFileSystemFilledWhileItWasStopped`.
