# The collector starved the readers

## Problem

A new collector verified every pointer once, with 4 GETs each and 64 segments at a time. With 200,000 segments that made 5,000-6,000 GET/s for minutes after each start of a writer, which is
the whole rate of a new S3 prefix. Each collection also verified the pointer of every segment that had a retention mark, although it could do nothing until the mark expired.

## Decision

The listing and the catalog already say whether an action is due. A segment is read only if its pointer's ETag, its settings, an unmarked or second object, or an expired mark needs that.
A replaced version now costs one visit for its mark, one for its deletion and one for the mark's. Before, it cost one in each collection of the retention time too: 16 visits instead of 1 until the
deletion, at a collection a minute (`GarbageCollectorTest.readsNoPointerWhileItsRetentionTimeRuns`).

The first verification only finds lost evidence, so it is a scrub: 1,024 random segments in each collection, 8 at a time. By calculation that is 300 requests a second for 15 s.
Segments without settings, as f3adcc0 left them, are still all read at once.

- **A rate limit on all of the collector's requests** would have to exceed the deletions' own rate, about 2,000 a second at 100 versions a second, and so protects little.
- **Storing what has been verified** would spare a restart the scrub, but damage happens after a verification too.

## Remaining

The effect on a fleet's checks was not measured. [A later change](million-segments.md) made the listings concurrent and compact.
