# The CPU time of HTTP checks

## Problem

A saturated reader of 0cd6bf2 spent 2.3 times an echo's CPU time on `GET /v1/contains`; the target is 1.3. A POST batch should cost at most
1.5 times a native one, which the batch evaluator took from over 1,000 ns an id to 60-125 shuffled and 20-26 in id order.

## Method and roofline

One reader with one event loop on one core, and a scratch epoll driver in C on a second, with 64 connections (4 for batches). The expression is
`audience AND eu-residents EXCLUDING opted-out` on 12, 249 and 12 million of 655 million ids, all cached. Figures are the CPU time of the whole
process. The driver checks statuses and not answers. The 32-core VM had a load average of 13-220, so runs differ by up to 50%. Compare within a row.

A Netty echo takes 6.5-8.9 µs, nearly all in the kernel. So 1.3x leaves about 2 µs for HTTP, three probes from DRAM and the reader's timers.
A batch of ids in order has 11 bytes in and 5.5 out for each id, against 4 and 1 natively.

## Single checks

| Step | Commit | µs a check | Echo, µs | The profile afterwards |
| --- | --- | --- | --- | --- |
| Before; the JIT was still running | 2ca49b20 | 31-40 | 8.0 | Garbage collection 10%, futures and Jackson 12%, Netty's decoder 4% |
| The event loop's checker, responses written by hand, the flush batch | 43b49592 | 22.0, 16.5, 18.4 | 9.0, 7.2, 7.2 | Collection and its barriers 10%, Netty's decoder 3%, its query decoder 3%, probes 12% |
| Repeated headers skip Netty's decoder | 2aea4860 | 13.5, 16.1, 17.5 | 6.8, 8.9, 8.2 | Collection 2%, probes 14%, response 4.5%, polls and their compilation 12% |
| The batch evaluator; checks of different connections probed together; the versions' text reused | f131af88 | 10.0, 9.5 | 7.3, 6.6 | Probes 4%, kernel 62% |
| [Polls without the SDK](idle-reader.md) | 3766c6d0 | 9.1, 9.9, 8.8 | 7.3, 6.5, 6.7 | Kernel 70%; no Java method above 1% |

That is 1.24x, 1.54x and 1.32x, so **the target is met in one run of three**. Native single checks took 10.8, 9.3 and 7.8 µs in the same rounds.
Those HTTP requests had four headers. Requests with one header, which ran first in each round, directly after batches, took 10.1, 13.1 and 10.3 µs.
The cause of that difference was not found. The fourth row mixes three changes, one of which was not mine to separate: the evaluator landed meanwhile.

**The wrong guess** was that Netty's parser is slow. It takes 3%. But it allocates a request, a header table, strings and a parameter map, and a
reader's heap is small, so each megabyte of garbage starts a part of a collection that marks the whole heap and rearms every compiled method.

| Option | Outcome |
| --- | --- |
| Netty's codec alone | 2.3-2.6x in the second row, of which its share and its garbage were a sixth. It cannot reach 1.3x. |
| A header parser by hand | Not built. It would decide where requests end, and two parsers that disagree on that allow request smuggling. |
| Compare the bytes after the URI with 16 earlier requests that Netty accepted | Chosen. Only `q` and `id` are decoded by hand, and a test compares that with Netty on 100,000 edited URIs. |

A client or proxy that adds a request id or a trace header never matches, and pays for Netty's decoder, as a POST of one id does: 10.6-14.1 µs.
The token, the store id and the timeout are checked for every request, matched or not.

## Batches of 1,000 ids

| Step | Shuffled, ns an id | Native | In id order | Native |
| --- | --- | --- | --- | --- |
| Jackson, with its ids in an array instead of a stream | 334, 296 | 141, 145 | | |
| One reused body buffer, and the id array parsed by hand (f131af88) | 122, 150, 110 | 83, 124, 61 | 42, 58, 33 | 22, 26, 19 |
| A predicted branch for ids of eight digits or more | | | 50, 43, 46 (55, 53, 51 without it) | 28, 25, 24 |

Shuffled batches cost 1.2-1.8x the native protocol's, and those of 10,000 ids 1.2-1.3x. **Batches in id order miss the target, at 1.7-2.0x.** Before the last
step, parsing took 10 ns an id, the kernel 16 and writing the answers 1.7. Parsing two ids at a time with vector instructions was not tried.

In the first row Jackson took 38 ns an id, and the collector twice that: a batch left about 70 kB in three copies of its body and in Jackson's buffers.
Jackson still parses the text around the array, and all of a body that is unusual or invalid, so every error message is its own. A test compares the two on 20,000 edited bodies.

## The deadline

`Roost-Timeout-Ms` defaults to 60 s, the read timeout of common load balancers. A default of a few seconds would refuse the cold batches of
programs that wait for them today.
