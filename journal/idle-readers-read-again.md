# Idle readers read a cached segment again

**Found by** an independent model tester, on b050df6. Seconds after checks had made an 8 MiB segment hot, four idle readers read
parts of it from the store again, in 4 of 10 runs.

**Cause.** From 8 MiB on, a very hot segment moves from placement by name to placement by range. Its new first replicas
deliberately read the store, to spare the former ones. The suspected cause, a rule that serves too early, was not needed to explain it.
The old test counted only the reads after the last check, and the move often came before that. Over a whole run, the
segment was read 1.38 times.

**Fix.** For 10 s after a move in either direction, every reader first asks the former first replica for cached pages
(`MovedSegments`). Later replicas must do so too, because a first replica that is asked to load never asks a peer. The serving
rule cannot name the former replica, since it changes after a second. The same run then read the segment 1.00 times.

**Tests.** `PeerPageSourceTest.aMovedSegmentIsNotReadFromTheStoreAgain` and `MovedSegmentsTest`, which use no real clock.

**Cost.** The former replicas send up to 64 MiB, and a miss in those 10 s can take one more round trip.

**Remainder.** A move whose new copies total over 64 MiB still reads the store once. A partition of 128 MiB with three replicas
would occupy its reader's link for 6 s at the 59 MB/s of [peer-fills.md](peer-fills.md), just when its checks peak. That is a
calculation; I did not try it. `test_a_large_cached_segment_is_not_read_again_when_it_becomes_hot` in `tools/known-issues` shows
the remainder: 72 MiB were read 1.59 times.
