# Any mix of additions and removals in one version

## Problem

A version held one removal, and a writer's queue stopped at the second. With about one version a second, five removals a second made the queue grow without bound,
and every unsubscribe behind them waited.

## Decision

A batch is planned as if its updates ran one by one, on the membership of only the ids that they name. Each removal gets its own guard result against the running cardinality.
A removal after an addition of its id conflicts, but is told so only once that addition has committed: until then another copy of it could still win.
The net effect is applied to the base once.

- **Closing the batch at the first shared id** is simpler, but an id that toggles would cost a version each time. Not built.
- **The removal kept the version's load id**, which cannot work for several. All loads are now in the note. A version of only removals must not count as an addition for the
  guard, yet the load index used that kind to skip its look-up, so the history links gained a sixth kind.
- **A removal's caller is checked before the upload of a combined version, not before its CAS.** In a backlog the oldest requests are those about to time out, and each would discard an upload.

## Result

`bin/roost bench-unsubscribe --seed 43 --kills 0 --seconds 20 --removal-rate 50`: 300 additions a second, 50 million ids, two writers, 32 cores, alternating runs.
0cd6bf2, with its constant removal rate set to 50, did not finish within 160 s in any of three runs. 9424e03c lost no update and had no retry:

| Run | Addition acknowledged, p50 / p99 | On every reader, p99 | Removal, p99 | Versions |
| ---: | --- | --- | --- | ---: |
| 1 | 1.72 / 2.69 s | 4.16 s | 3.00 s | 38 |
| 2 | 1.74 / 2.80 s | 4.27 s | 3.09 s | 37 |
| 3 | 1.67 / 2.67 s | 4.12 s | 2.97 s | 39 |

**The target of 1.5 s is missed.** A version takes about 0.85 s, and two writers alternate, so an addition waits up to two intervals and then for its own upload and announcement.
The target needs an interval of about 0.4 s. By estimate, keeping the base in memory and applying the other writer's recorded ids saves 0.2 s of each, which is not enough.
The rest needs a writer to upload on its predecessor's uncommitted version, or one writer to take all updates of a segment. Neither was built.

## Sequential requests

Counted with a warm publisher and a store that takes 100 ms for every request. A busy publisher's listing of hints is included.

| Change (6976b20d) | Addition | Removal |
| --- | ---: | ---: |
| Before | 14 | 19 |
| After all four | 11 | 14 |

By the request trace, one round each comes from looking up the load id beside the pointer read (valid only if the pointer is the one last seen), downloading the base beside
the ticket's write, and reading the head beside its guard. A removal saves two more, because a start version that the caller names is no longer checked against a verified pointer.

Wrong reading: 40 publishers of different segments seemed to fall from 2.0 s to 1.1 s at the median, but the first run had shared its cores with a build. Alone it was 1.07-1.12 s before and 0.99-1.05 s after.

The goal of 5 was not reached. The check of the catalog between the CAS and the record stays sequential: in parallel, a restored pointer could give a number's first record to the wrong object.
Cached ETags of the ticket and the head, and the listing of hints beside the head's read, remain to be tried.
