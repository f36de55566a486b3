# Without a usable head, a reader kept only 380 segments fresh

The project's own documents recorded this limit. While the catalog head was missing, corrupt or rebuilding, each segment needed a
pointer read every 1.9 s, and a reader starts at most 200 a second. A higher rate is no fix, since 200 readers would exceed what a
store serves for one prefix. Listing `pointers/` would take each reader 40 pages every 1.9 s.

The guard, which every poll reads anyway, covers every acknowledged announcement. While it stands still nothing new is acknowledged,
and during a rebuild the head's log names what is. `GuardTracker` therefore extends an earlier poll or pointer read for as long as
polls follow each other within 1.9 s. A lost head usually needs no pointer read, and a rebuild one for each version in use.
`UnusableHeadTest` counts them.

## What remains, and the cost

The first read of each segment in a rebuild is still limited to 200 a second, and a reader remembers 4,096 such reads. While the
guard is missing or corrupt too, the old limit holds until a rebuild starts.

A reader would now miss a version if, between two of its polls, the version was acknowledged, the head was lost, and the guard was
restored to exactly the content of the first poll. A restore of both in that interval already had that effect.
