# In a new bucket, any clock skew could lose an addition

An independent model tester found it while reviewing another fix. [clock-skew-misorders-command.md](clock-skew-misorders-command.md) has the fix, and
`LoadStartTest.commandInANewBucketUndoesNoLaterLoad` shows it.
