# Python checks over the native protocol

## Problem

A check took 690-1,000 µs of the client's CPU time, nearly all in httpx, against 84 µs for three pipelined `GETBIT`s in redis-py. A reader forwarded most of
a shuffled batch. Programs that follow the earlier docs must keep working, and their URL may be an HTTP load balancer's.

## Finding out whether the URL is a reader

| Option | Why not |
| --- | --- |
| A new URL scheme or setting | No existing program would gain. |
| Send HELLO, and fall back if it fails | A proxy logs the frame as a request line, with the token. Some servers wait for a line feed. |
| A response header that announces the protocol | Proxies pass it on. |
| Fetch the members over HTTP, and go around the proxy | It may terminate TLS or add credentials. The token could leave in plaintext. |
| `GET /readyz` with `Upgrade: roost` (19f59e1d) | Chosen. It is valid HTTP without a token, and any other answer than 101 means HTTP. |

So the first checks use HTTP, which also binds the store id. Members are reached with the URL's scheme, never a weaker one. A refused upgrade is
repeated with a backoff of up to 26-38 s. The cost is that a client of a fleet of 0cd6bf2 stays on HTTP until the reader at its URL is upgraded.

**No check waits for a connection.** It takes the best one that is open, and else HTTP. Unreachable advertised addresses therefore cost no
latency, and need no setting and no guess.

## One implementation for both clients

The dispatcher drives non-blocking sockets, TLS included, and never waits. asyncio tells it which are ready. In the blocking client one of the waiting callers polls for all.

| Rejected | Reason |
| --- | --- |
| A connection for each thread, as in redis-py | 32 threads and 200 readers would need 6,400 descriptors, and nothing would merge. |
| An I/O thread | Two more context switches for each check, and a `fork` would copy its locks. Only the resolution of a host name takes a thread. |
| asyncio's transports | A second handshake and a second buffer. The price is that Windows stays on HTTP. |
| Native versions of all of the HTTP retry logic | It searches URLs and their addresses, and took many bugs to get right. After three failed attempts a check goes there. |
| HTTP after the first failure | With 1,000 tasks, a killed reader would cost the event loop 0.7 s. A failed connection's checks move to another replica, and use no retry. |

Routing makes every client depend on every reader, so the 5 s timeout that was enough for one reader would stall a share of all checks. A connection that is
silent for two 50 ms ticks gets a PING, and after six its checks move. Ticks and not seconds are counted, so a caller that blocks its event loop suspects nobody.
There is no hedging: a reader that is slow but answers PING keeps its checks. A link with a round trip over 0.3 s ends on HTTP for each check, and is better served by `native=False`.

Last-seen versions go into the frame, not into the text. Readers of 0cd6bf2 return tags natively but refuse them in an expression.

A test that counts sockets after cancelled checks found that the HTTP connections of the first checks stayed open for good, because httpx closes an expired one only at its next request.
The asyncio client now closes them after 5 s. The blocking client keeps its own, at most one for each thread.

## Measurements

`clients/python/benchmark.py --id-count 50000000 --seconds 1.5` at e99c517b, with Python 3.11, redis-py 7.4 without hiredis, and one reader. The client had one core and the
servers another, on a VM with a load average of 45. Medians and ranges of three alternating rounds, with every answer verified.

| Three operands | Ids/s | Client CPU, µs an id |
| --- | ---: | ---: |
| redis-py, three `GETBIT`s in a pipeline | 7,080 | 84 (82-93) |
| redis-py, one `GETBIT` (one operand) | 8,012 | 67 (58-75) |
| `contains` over HTTP | 1,368 | 687 (610-779) |
| `contains` | 10,797 | 42 (41-44) |
| The same from 16 threads | 25,393 | 38 |
| asyncio, one task | 9,289 | 55 (52-57) |
| asyncio, 1,000 tasks | 118,189 (117,755-124,411) | 8.3 |
| redis-py, `BITFIELD_RO` of 1,000 ids | 139,112 | 6.2 |
| `contains_each` of 1,000 over HTTP | 879,010 | 0.93 |
| `contains_each` | 3.7 million (3.2-4.1) | 0.11 |
| `contains_array` from four tasks | 11.6 million (9.6-12.1) | 0.06 |

A blocking check costs 0.50x redis-py's for the same answer, and one task 0.65x the blocking redis-py's. The roofline, a bare `send` and `recv` of the frame, was 0.47x one
`GETBIT` (31 against 65 µs), and the client is at 0.63-0.72x. These batches had one part.

| Change | Gain |
| --- | --- |
| `select.epoll` instead of `selectors`, and no grouping for a lone check (3154af28) | From 0.76x one `GETBIT` to 0.70-0.72x |
| Keep the parsed expression and its route across versions, and record only new versions (16a56c41) | The first check after a new version: 224 to 61 µs with 9 operands, and 438 to 90 µs with 33. An unchanged one takes 33-38 µs at any size. |

The second was found by timing 500 expressions that share a changing `opted-out`. The first design had been tuned to one expression.

The split was first a loop in Python only, so as to have one implementation. Alone, it took 142-171 ns an id for 3 or 24 readers, more than the rest of the client, and
NumPy's stable sort 16-22. So a batch of 100 ids or more uses NumPy if the program has imported it.

## Under faults

Three readers on two cores, 100 tasks and three threads with batches of 1,000, for 90 s, with a new version of one operand every 1.5 s. One reader was paused and resumed, one
killed, and then the first stopped with SIGTERM. All 170,000 single checks and 8,300 batches were right for the versions that they named, and none failed. After the first 6 s nothing was
forwarded and no check used HTTP. 11 batches had a part sent again for its version.

A second run of 78 s, with the NumPy split, paused each reader in turn for 6 s. No answer was wrong, no call failed, none used HTTP after the start, and the slowest single check
after the start took 298 ms. Then one blocking caller checked 2.9-3.6 million ids/s in split batches of 1,000, at 0.12-0.14 µs of its CPU time each. It shared two cores with the three readers, which forwarded nothing.

## Exact rules in 0.6.0

Checks use the native protocol and go straight to the readers that hold their ids. A batch is split by reader, and all its
parts read the same versions. Concurrent single checks of one expression share a request, in which a miss or an error affects only its own call.
No check waits for a connection to open or for others to merge with.

| The URL leads to | Checks use |
| --- | --- |
| A reader or a TCP load balancer | HTTP for the first few, and then the readers' advertised addresses, with the URL's token and scheme |
| The same, but those addresses are unreachable or not in the certificate | The native protocol at the URL, whose reader forwards them |
| An HTTP load balancer or proxy, or a reader of release 0.5.0 | HTTP, as they do on Windows. So do all other methods. |

A check leaves a reader that answers nothing for 0.3 s. After three failed attempts it continues over HTTP.
