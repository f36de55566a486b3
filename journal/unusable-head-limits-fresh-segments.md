# Without a usable head, a reader keeps only 380 segments fresh (not fixed)

The project's own documents recorded this limit. While the catalog head was missing, corrupt or rebuilding, each segment needed a
pointer read every 1.9 s, and a reader starts at most 200 a second. A higher rate is no fix, since 200 readers would exceed what a
store serves for one prefix. Listing `pointers/` would take each reader 40 pages every 1.9 s.

## Attempt

The guard, which every poll reads anyway, covers every acknowledged announcement. While it stands still nothing new is acknowledged,
and during a rebuild the head's log names what is. aeb6c1e therefore extended an earlier poll or pointer read for as long as
polls followed each other within 1.9 s. The limit remained if the guard was damaged too.

It was reverted, because a reader would have missed a version if, between two polls, that version was acknowledged, the head was lost, and the guard was
restored. A stale answer is worse than the refusals that it replaced.

`test_a_reader_without_a_head_serves_all_segments` in `tools/known-issues` shows the bug.
