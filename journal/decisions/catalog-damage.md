# Recovering from catalog damage

## A deleted head that comes back

On MinIO, `If-Match` creates a missing key. An announcer reads head H1 and stalls, another acknowledges version 6 in
H2, an operator deletes the head, and the stalled write creates it again without version 6. A reader that never saw H2
then serves version 5, which breaks P6.

| Option | Result |
| --- | --- |
| The announcer checks after its write | Not built. It can die first. |
| A starting reader compares the catalog with a listing of the pointers | Not built. It takes 1,000 LIST requests for a million segments, and misses a running reader that was paused across H2. |
| An immutable receipt for each head | Not built. Readers would need a LIST for each change, and receipts need collecting. |
| A second CAS object, the guard, that must cover a head before an acknowledgement | Chosen |

The guard costs a GET and a PUT for each batch of announcements and a GET for each poll. S3 seemed not to need it, so each
new incarnation probed the store and recorded the result in the head. [restored-stores.md](restored-stores.md) reverses that.

Reading the guard only when the head changes is not enough. The recreated head can appear between the write of H2 and
the write of its guard, and a reader that accepted it then would see "unchanged" forever. So every poll reads the guard
first.

A third of the simulation's seeds now run on a store with MinIO's behaviour. With the guard disabled, seed 1253 loses
an acknowledged version from the catalog. With it, seeds 0 to 9,999 passed, but runs of 100,000 failed four times:

| Seed | Violation | Cause | Change |
| ---: | --- | --- | --- |
| 12524 | P10 | The checker. A write of the guard made a rebuilt head visible, and it only observed writes of the head. | It observes both. |
| 27911 | P1 | A stalled write recreated the head with another change at the same sequence number. A compactor then installed its snapshot of the lost change, which hid an acknowledged version. | A snapshot needs a log with the same digest. |
| 49838 | P2 | A stalled write undid a compaction. A collector that had read the compacted head deleted the current snapshot. | It uses the head that it confirmed. |
| 14861 | P2 | The same, with the stalled write after the confirmation. The previous change had only narrowed the window. | The guard also holds the epoch and the snapshot's nonce. |

## A corrupt pointer during a rebuild

One corrupt pointer used to fail the rebuild, which left every reader with about 380 fresh segments. Omitting the
segment would answer `segment_not_found`, or let a running reader serve an old version. A marker that any announcement
replaces is wrong too, since a stalled announcer may bring an old version. So the marker has the highest version, and
only another rebuild removes it.

Seed 2747 corrupts four reads of one pointer in transit, which produces a marker. The simulation's checker took that
for an uncommitted version. Its first correction allowed a marker after any four corrupted reads of the pointer in a
whole run, which was too weak. It now needs four consecutive ones in one process, and no marker may remain after the
final collections. Every resolution of that segment is still checked.

## Who rebuilds

Only an incarnation's first announcer used to scan the pointers, and other publishers took over after 5 minutes. A
shorter fixed delay would make hundreds of jobs repeat any scan that takes longer than it. A lease that the scan renews
tells a slow rebuild from an abandoned one, so the delay is now 4 s.

## Exact rules in 0.6.0

The details behind docs/storage.md.

| Activity | Behaviour |
| --- | --- |
| Announcing | A process combines concurrent announcements into one CAS. One that loses the CAS posts hints under `catalog/pending/`, and the next winner announces them too; a busy process lists them every second. For any other change of the head, a process that has lost four times pauses the announcers, each for up to 5 s. |
| Compaction | A publisher or collector writes a new snapshot after 128 changes that span a minute. In a bulk load it waits for 2,048 changes or 1/64 of the catalog, whichever is more. |
| Trimming | The log keeps the changes since the snapshot, the last 64, and those of the last 5 s up to 16,384. Only a reader that falls further behind reads the snapshot again. |
| Tail | A log of 256 changes or more gets a copy of its last 1-2 s, and of at least 64 changes. A reader polls that instead of the head while it leads from the reader's position to the guard's. |
| Rebuild | A missing or corrupt head is replaced by a new incarnation that accepts announcements, and is then filled from the pointers. Readers read pointers meanwhile. |

The writer service checks the head every second, and every publish and collection checks it too. One process scans
the pointers under a lease; if it stops for 4 s, the next publisher or writer takes over. A damaged snapshot, which only
starting readers need, is found by the next collection or compaction.

A pointer that is damaged during a rebuild gets an entry with version 2^63 - 1, which means unknown. Readers resolve
that segment by pointer reads, so only its queries fail, with `corrupt_data`, until the pointer is repaired. The
repair then rebuilds the catalog. Until that, listings omit the segment or show the last version that the reader
knew. More than 4,096 damaged pointers fail the rebuild.

### The head guard

An old head can return: someone restores `catalog/head` or all of `catalog/`, or a stalled write recreates a deleted
head on a store such as MinIO, where `If-Match` creates a missing key. `guard/catalog-head` exposes both.

- A publisher moves the guard to the head's position by CAS before it acknowledges.
- Each poll reads the guard and then the head or its tail.
- A head that does not continue the guard's position counts as corrupt, so it is not served and is rebuilt. So does one
  whose snapshot the collector may have deleted, and one whose guard is missing or corrupt.

Release 0.2.0 wrote unguarded heads on S3. Readers accept one only while the bucket has no guard. The first writer,
publisher or collector of a later release adds the guard without a rebuild.
