# Idle readers read a cached segment again (partly fixed)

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
The first fails if `LocalAssignment` ignores the moved segments.

**Large segments.** At first a move whose copies totalled over 64 MiB still read the store, to spare the former replica's link. That limit is
gone: a draining reader already sends its whole cache, and a fill that times out still falls back to the store. On four readers, a cached
72 MiB segment was read 1.50 times with the limit and 1.03 times without it, and one of 312 MiB 1.02 times.

**Cost.** The former replicas send every copy, and a miss in those 10 s can take one more round trip. All runs used loopback, so the
effect on a slow link is not measured.

**Remainder.** A segment that becomes hot during its first load was read 1.06-1.75 times by four readers that had just started on three cores.
The extra reads came with failed fills, probably timeouts, after which a reader uses the store by design.
`test_a_segment_that_becomes_hot_while_it_loads_is_read_once` in `tools/known-issues` shows it. It once passed on a fast machine, so its
store now takes 1 s, which exceeds the 600 ms that a fill of cached pages may take.
