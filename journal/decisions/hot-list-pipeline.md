# An unsubscribe in under 1.5 s

## Problem

With 300 additions and 50 removals a second on a 100 MB list through two writers, p99 to the acknowledgement was 2.7 s, and 4.2 s to every reader. The targets are 1.5 s and 2.5 s.

## Roofline

A request takes 20-80 ms, 50 on average, and the slowest of 20 parallel ones 77. A 5 MiB part adds 58 ms at 90 MB/s.

| Step | Least time, ms | Why it cannot overlap the previous one |
| --- | ---: | --- |
| Read the pointer, beside the look-up of the load id | 60 | It fixes the start |
| Encode 100 MB (measured), beside the creation of the upload | 50 | |
| Upload the parts, and complete them | 135 + 50 | |
| Swap the pointer | 50 | It names the object |
| Check the catalog, and write the record | 60 + 50 | A reused number must get no record |
| Write the head, and the guard | 50 + 50 | Readers would see an unrecorded version, or a guard ahead of its head |
| **One update alone** | **555** | |

An update that just misses a batch also waits for one cycle of versions, and arrivals are uniform, so p99 is about this sum plus a whole cycle. One writer's least cycle is 285 ms,
from the encoding to the swap, which gives **0.84 s**. Writers that take turns must also learn of each other's swap (50 ms), so two have a cycle of 670 ms at best, and every further writer adds 335 ms.
They had about 1,500 ms.

## Options

| Option | By calculation | Outcome |
| --- | --- | --- |
| Take turns, with cached bases and each other's ids | 1.5 s before any variance | Not built |
| Upload on top of the other writer's announced intent | 1.3 s, with 4.5 versions of 100 MB a second | Not built: twice the stored bytes, and it fails with three writers |
| Post updates to the holder through the store | 1.5 s, since the follower needs 7 more round trips to post and to learn its outcome | Not built |
| Clients choose a writer by segment | As one writer | Not built: no effect behind a load balancer, or for `curl` |
| **Forward to a leader, which pipelines its versions** | 1.2 s | Built |

## What was built

- **The pipeline.** A queued batch starts at its predecessor's swap. It takes the next ticket with the ETag it has, and derives its base from the last one in memory, verified against the pointer's checksum.
  It uploads once the predecessor has its record, and verifies the stored pointer beside that upload. So it skips only reads, and an outdated base acts as a stalled load, which the simulation now produces.
  Starting the upload before the record would gain 80 ms more, but an uploaded object would then no longer prove that its base has a record.
- **Forwarding.** A writer that has waited for another's ticket reads the segment's leader from the store. The key holds the local address of a client's connection, and the fingerprint of its
  certificate, so it needs no option. Without an answer the forwarder publishes the update itself, and reports any failure but a conflict as an unknown outcome.
- **A removal's start** took two pointer reads, a read and a write. It now takes one pointer read and one write. A small removal also no longer counts toward `--max-loads`, which had refused some.
- **A busy writer replaces its last catalog head** without reading it.

## Runs

`roost bench-unsubscribe --removal-rate 50 --kills 0` on an idle 32-core VM. The figures are p99 in seconds, and no run lost an update. The first and last rows alternated,
with 30 s each and the store on tmpfs. The others had 12 s, and the first run of each had the store on a disk.

| Build | Writers | Addition acknowledged | On three readers | Removal acknowledged |
| --- | ---: | --- | --- | --- |
| a37d18da | 2 | 2.99, 2.39, 2.38 | 4.49, 3.34, 3.68 | 3.30, 2.67, 2.66 |
| The pipeline alone | 2 | 3.10, 2.42 | 4.01, 3.68 | 3.40, 2.72 |
| The pipeline alone | 1 | 1.27 | 2.45 | 1.57 |
| Also forwarding | 2 | 1.34, 1.32 | 2.58, 2.31 | 1.64, 1.62 |
| **Also the removal's start and the head** | 2 | **1.25, 1.32, 1.34** | **2.35, 2.50, 2.41** | **1.41, 1.46, 1.48** |

That is 1.5-1.6 times the roofline. The cycle is about 0.5 s instead of 0.285, because it includes the catalog check and the record, and the hashing of the parts.
Two versions a second also retain 1.4-2 times the bytes of before. Readers add about a second, since they poll and then [defer their switch](replacing-a-hot-segment.md#when-to-switch).

## The cost when writers die

With `--kills 2 --seconds 21`, both writers are killed and restarted, 7 s apart. In three alternating runs no update was lost:

| Build | Addition, p50 | Addition, p99 | Removal, p99 |
| --- | --- | --- | --- |
| a37d18da | 2.12, 1.80, 1.89 | 5.61, 4.26, 5.11 | 8.98, 4.55, 7.13 |
| With forwarding | 1.25, 1.20, 1.35 | **7.60, 5.32, 5.78** | 7.73, 5.51, 6.03 |

The additions' p99 is worse. The cause was not established. The last writer has just started and has published nothing, and its batches may be too small for the backlog.
A single kill was not measured.

## Wrong guesses

- **That encoding was the cost.** It takes 50 ms for 100 MB, so copying unchanged containers was not built. Allocating 100 MB off the heap took 280 ms of page faults, so a stream alternates between two buffers.
- **That the pipeline would help by itself.** It does nothing while two writers take turns.
- **That a ready leader with the right id is a leader of this store.** A copied bucket has the key too, and its writers would have sent updates to the original. A writer follows only a key that it has seen change.
- **That `/readyz` covers a leader that is cut from the store.** It fails only after several timeouts. The leader now proves that it can write by renewing the key.
- **That Netty's fingerprint trust manager would do.** The JDK adds a check of the host name to it.
