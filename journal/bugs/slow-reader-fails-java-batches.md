# One slow reader fails cold Java batches (partly fixed)

Found by an independent model tester. [one-slow-reader-fails-java-checks.md](one-slow-reader-fails-java-checks.md) has the cause, the state of the fix and its tests.
