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
