# An old measurement of the store's clock misordered a command

Found by an independent model tester, in the review of an unreleased fix. [clock-skew-misorders-command.md](clock-skew-misorders-command.md) has the
cause, the fix and its cost. `LoadStartTest.versionRecordsAJumpOfTheStoresClockSinceTheLastMeasurement` shows it.
