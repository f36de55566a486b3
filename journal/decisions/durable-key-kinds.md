# One table of a segment's keys, and backups that verify what they reuse

## Problem

Independent model testers made backups exit with 0 that did not restore, or restored less than was acknowledged, in eight ways. Backup, `verify` and `repair` each knew another
subset of the keys under `history/`, and a backup trusted a pointer's ETag and a blob's length.

## Design

| Decision | Chosen | Rejected, and why (by reasoning; only the chosen design was built) |
| --- | --- | --- |
| The kinds of key | `HistoryKeyKind`: how each is found, verified and rebuilt. `DamageMatrixTest` fails on a directory that it lacks. | A list in each command, which caused the bugs |
| An unchanged segment | Verified and listed like any other | A shortcut by ETag: policies, starts, aborts and the retention marker need other evidence |
| A reused blob | Read and verified in every run | A separate command: the backups between its runs would exit with 0 and not restore |
| A key that keeps failing | Damaged, if the store answers a listing and a read beside it. That verdict only skips a key, rewrites equal bytes or serves `--object`. | Treating it as corrupt everywhere: a long throttling could discard a version |
| A key that nothing can rebuild | A repair stores a record of the loss, which a backup can later replace | Deleting it: a missing abort record lets its load commit |
| The format | New fields at the end of the manifest and the head, which 0.6.0 ignores | A new format version, which the previous release could not restore |

The matrix damages one key of each shape in a store that uses event time, combined updates, retention, a rollback and a cancellation, and each key of the location: corrupt, missing, old and unreadable.
It compares the ids, policies, repeated load ids, a late event and an id's history after each backup, restore and repair. Its first run found that an unreadable block of the id index,
which is only a hint, failed the id history. It does not damage `guard/`, `collectors/` or `members/`, and it does not replay loads.

## Measurements

Real processes and the test store shared four cores of a busy machine. Each figure is one run.

| 4,000 small segments, default latency | 0.6.0 | This design |
| --- | ---: | ---: |
| First backup | 13.1 s | Not run |
| Backup of the unchanged store | 2.9 and 3.2 s | 14.8, 16.6 and 16.4 s |

An unchanged store still costs only a new manifest at the location, but takes about as long as a first backup, and reads one whole backup from the location.
Each release restored the other's backup of that store.

With `-Xmx256m`, no latency and a directory as the location, a segment of 2^31 ids (512 MiB) and three segments with 30 additions of a million ids each took 4.7 s to back up (724 MB),
1.9 s to back up unchanged, 4.9 s to restore and 3.2 s to verify. Histories of millions of versions were not run.

After the connection checks, with the same heap and the test store as the location, 2^31 ids took 4.5 s to back up, 2.6 s unchanged (269 bytes written) and 4.3 s to restore.
A history of 9,385 versions took 15.4 s to restore from a directory, 6.9 s to back up and 1.6 s unchanged (772 bytes).

On MinIO, `backup`, `restore`, `repair --from` and `check-store` ran with policies that allow only what the manual lists.
`MinioBitRotTest` damages ten kinds of key on its disk, and `ReleasedUpdatesTest` restores a location that 0.6.0 wrote.
