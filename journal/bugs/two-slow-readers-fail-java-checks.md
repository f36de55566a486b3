# Two slow readers fail cold Java checks

Found by an independent model tester. [one-slow-reader-fails-java-checks.md](one-slow-reader-fails-java-checks.md) has the cause, the fix and its tests.
