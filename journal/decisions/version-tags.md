# A saved version is its number and a tag

**Problem.** Two known issues answered `@>=N` with other ids. After a restore that nothing reveals, such as one of disks, the store gives N to another
object, and a restarted reader cannot tell. After a confirmed restore, `@>=1` [accepted any version](../bugs/query-commands-refuse-new-segments.md). Earlier fixes
tried to detect each kind of restore in the store. Only the caller knows which object it saw, so now it says so (d46e5d67, 00394c52).

## Decisions

**The tag is the object's nonce.** Every stored version since the first release has one, in its key, its record and the catalog, so nothing migrates.
A hash chain would prove descent without the history, but no existing version has one.

**Every tombstone has the tag `ffffffffffffffff`.** A catalog entry has no nonce for it, and none is needed. The caller of `@>=N` wants nothing from before the
deletion, and any deletion at N gives that. It also leaves the native ERROR frame unchanged.

**A mismatch is `version_expired`,** like a number in a gap: a retry cannot help, and clients already treat it as "start again".

**Cursors are unchanged.** They already held a digest of their objects' nonces, so both releases accept each other's. Their test passes without this change.

**Evidence for a replaced version.** Most last-seen versions are one behind, so this is on the path of ordinary checks.

| Option | Why not |
| --- | --- |
| Compare only when N is current | A restored store that has moved past N answers with other ids. |
| The existing map of 4,096 replaced versions | It holds 16 s at 250 versions a second, needs the lock, and is emptied for a segment whenever the catalog skips a version that a pointer read had shown. |
| The previous tag in each catalog row | 8 of about 38 bytes for every segment, and it covers one version. |
| Chosen: 8-byte fingerprints in buckets of eight (`AncestorCache`) | |

The cache grows from 8 KiB to a sixteenth of the catalog's budget, which is 2 MiB or 262,144 entries on 512 MiB. Polls and the short history of every pointer read fill it.
My first plan had one kind of entry, removed whenever a segment's succession is unproven. By reading, a long send with a fixed `@>=N~TAG` would then wait for two store reads
each time the catalog skips a version of a busy list. But a version that the catalog has held cannot be lost without a reload, so those entries are *confirmed* and stay.
Entries also name the block of the current version, because a repair can declare a version lost after a reader has seen it.

**A pin must not replace a last-seen version unchecked.** After a restore, `vip@9` would have raised the Java client's last-seen version from a lost 5 to the new history's 9.
So it sends a last-seen version below the pin, and the reader checks its tag. Python keeps each version until a reader has accepted it as a minimum, and so sends several:
`vip@>=5~TAG@>=9~TAG`. That syntax replaced its extra requests for [hidden minimums](../bugs/last-seen-hides-lost-version.md). A freeze sends them as `last_seen`,
beside the text that a repeat needs, which replaced [two requests for each operand](../bugs/python-freeze-ignores-last-seen.md).

**The native protocol keeps version 2.** Tags follow the versions in the same array, under a flag. A reader of 0cd6bf2 ignores both, but refuses more than 256 values, so
it refuses a new client's expression of over 128 segments. Negotiation would need every first request to wait for HELLO, and code that only old readers use.
Parts of a count go to peers without constraints, since an old peer cannot parse them.

**`@>=1` is an ordinary minimum.** Only the query commands relied on it, to find a new segment at once. They now repeat a query that gets `segment_not_found` with
[`@latest`](latest-version.md). Sending that always would add a store read to every command. Commands of 0cd6bf2 get `version_expired` for a segment that was created after a confirmed restore.

## Measurements

Three cores of a shared machine, at load averages of 30-90.

| Resolution of three cached operands, two clock reads included; best of 8 rounds in each of 3 alternating runs | ns of CPU | Allocated |
| --- | --- | --- |
| 0cd6bf2, numbers only | 60, 57, 56 | 0 |
| Numbers only | 68, 71, 61 | 0 |
| Current tags | 56, 63, 56 | 0 |
| One tag of a replaced version | 79, 91, 80 | 0 |

One caller tracked an expression of 256 segments on an in-memory store for 10 s, with 250 versions a second offered. One run each:

| Resolvers | Versions/s | Checks | Checks that waited | Pointer reads |
| --- | --- | --- | --- | --- |
| One | 243 | 15,544 | 0 | 0 |
| Two in turn, hot segments | 220 | 14,964 | 0 | 0 |
| Two in turn, cold segments, with tags | 201 | 2,302 | 52 | 1,644 |
| The same with numbers only | 203 | 3,427 | 57 | 1,731 |

The reads of the last two rows are for versions that one resolver has polled before the other. On real processes these cores reached only 38-116 versions a second.
There, 20,000 checks made no pointer read after the warm-up, in either release.

An HTTP client writes its versions into the text, so each publish left an obsolete entry in the expression cache, whose eviction ignores recency. Entries with a minimum now
leave first while they take over a quarter of it. `risingMinimumsDoNotEvictOtherExpressions` keeps over 900 of 1,000 other expressions through 15,000 versions.

**Cost.** A reader that has just started or loaded a snapshot reads one pointer for each segment whose tagged last-seen version is no longer current, at up to 200 a second.
A bare number needed no read. Replies to the Java client grow by 8 bytes a segment, and so do its requests.

## Tests

`test_version_tags.py` restores a store's files under running Java and Python clients. With the tag comparison and the `@>=1` change disabled, 6 of its 8 tests fail; the
other two are the cursors'. `VersionTagTest` covers running readers and the number of reads.

In the rolling upgrade from 0cd6bf2, both clients verified about 195,000 answers each, and 406 cursors crossed releases. None was wrong, and none failed after the first new reader started.
The check still exited with 1: on three busy cores, 1,069 and 3,038 queries timed out or were refused in the first 25 s. With 0cd6bf2 alone, 1,085 and 1,672 did.

## What no design removes

**A bare number after a restore of disks.** Take two stores: one that published version 2 once, and one that published another version 2, was restored to its earlier bytes, and then
made the first one's publish. They hold the same bytes, a restarted reader has the same state, and the request `@>=2` is the same. It must be answered in the first, so it is in the second.

**A client that names no store.** Its request to a reader of another store equals that of the store's own client, and so needs the same answer. A store id or one tagged operand tells them apart.

One limit is a choice. A tag proves that N is in the history, and not that a later rollback or replacement kept its ids. The Python client's limit of eight versions
was [removed later](last-seen-proofs.md).
