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

## Why no fix is safe

Without a head, a reader today misses a version only if that segment's pointer is restored and its history record is deleted. Suppose that it serves a segment after reading neither
key for 2 s. A publish, followed by a restore of only the keys that it did read, gives it the same responses as no publish. So any design that reads less than one key for each segment
adds a fault that yields a stale answer. The head and its guard have that weakness too, but there it takes two faults, and here one has already happened.

| Design, assessed but not built | Result |
| --- | --- |
| Also compare the guard's modification time and the damaged head's bytes | Narrower, but deleting a newer version in a versioned bucket restores that time too. Each segment still needs a first pointer read, 200 s for 40,000. |
| List `pointers/`, in 40 parallel pages | Misses a restored pointer. 200 readers would send 4,200 LISTs a second. |
| Read every pointer and its successor's record | Safe, but 42,000 GETs a second for each reader. |
| Let readers rebuild the head | Safe, but readers may write only under `members/`, and the limit would still hold during the rebuild. |

`CatalogDamageTest.expectedFailureAReaderWithoutAHeadResolvesAThousandSegmentsInTwoSeconds` shows the bug.
