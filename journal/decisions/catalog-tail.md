# 250 versions a second in a catalog of 1 million segments

## Problem

A snapshot of 1 million segments has about 50 MB, so it is rewritten only after 1/64 of them have changed. Until then the head holds all changes, up to 0.8 MB,
and every poll that finds a change downloads and decodes all of it. Two busy writers also starved each other at the head.

## Method

One process on 8 idle cores: two `Publisher`s and one `VersionResolver` on an in-memory store with 20-80 ms a request and 90 MB/s. The catalog has 1 million entries, of which
4,000 are real. They are replaced at 250 versions a second for 60 s, open-loop, which includes one compaction. There is no HTTP, no collector, and the sets have two ids.
Three runs, alternating with 71cad4ad. The three variants of a run shared the machine, and in their first run its CPUs waited 68 s for the host's.

## What a reader downloads

| Option | Result |
| --- | --- |
| 71cad4ad | 862-884 kB/s |
| **`catalog/tail`, a hint with the last 1-2 s of changes** | **48-54 kB/s**, and every version was on the reader within 0.6 s of its acknowledgement. The changes themselves are 13 kB/s. |
| The tail inside the guard | One request a poll instead of two. Not built: 0cd6bf2 reads trailing bytes as corruption and would start a rebuild. A new format version would instead stop every old reader at the first publish of an upgraded command. |
| Delta snapshots, and a short log in the head | Also makes the writers' requests small. Not built: it changes the head's format too, and the log must still hold the 1-2.5 s that a delta takes to install. |
| A ranged GET of the head's end | The head has one checksum, and the log's digest covers only ETag hashes. |

The tail is written without a condition, beside the guard. It counts only if its hash chain passes through both the reader's position and the guard's, so an old, missing or corrupt
tail costs one read of the head. In 60 s the reader needed the head not once. A stale answer needs an old copy of both the guard and the tail, where it needed one of both the guard and the head.
A reader that follows the tail no longer notices a missing or corrupt head. It need not: no version is acknowledged before the guard has moved.
Publishers verify pointers against the tail too, which cut a writer's reads from 7.3-7.5 to 2.1-2.8 MB/s.

## Two writers at the head

| Variant | Acknowledgement p99 in three runs, s |
| --- | --- |
| 71cad4ad | 2.42, 2.42, 3.39 |
| A loser lists and posts hints beside its read, and takes the entries that have arrived | 3.84, 2.83, 2.76 |
| Also a gap of up to 50 ms after each write, for 5 s after a loss | 3.87, 1.75, 2.60 |
| **The same with up to 100 ms** | 4.43, 1.81, 2.24 |

The target is 2 s, so it is met in one run of three. The median is 0.83-0.85 s, against 0.91-0.93 s.

Wrong guess: that a loser starved because of the requests before its retry. Removing them gained nothing by itself. A trace of the head's writes showed both writers on the same
cycle of about 190 ms, so that each race was a coin toss, and four losses in a row led to a pause. The gap makes them alternate.
Wrong measurement: one run of the old code on a busy machine took 70 s a publish. The program lacked `--add-opens`, so each parallel request started a platform thread. All figures above include that cost, about 2 cores.

Not tried: sharing the reads of the store's time and the version floor between concurrent loads, which are 2 of a version's 11 requests.
