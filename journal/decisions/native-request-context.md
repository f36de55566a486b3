# Deadlines in native frames, and what the check frames keep

**Problem.** A reader did not know a caller's deadline. Peer calls had a timeout of 10 minutes, and admission guessed the client's timeout
([symptom](../bugs/overload-ends-as-timeout.md)). Readers of 0cd6bf2 must work beside new ones, with no second code path for them.

**Design** (c9710636). Header bytes 8-11 were zero in requests and ignored, as are unknown flags. They now hold the remaining milliseconds and
a client number, and three flag bits hold the class. Zero means "none" in each, so an old frame is a valid new one, at no extra byte.

| Option | Why not |
| --- | --- |
| Protocol version 3 | A reader of 0cd6bf2 refuses it, so callers would need both encodings. |
| An absolute deadline | It needs synchronized clocks. A remaining time errs only by the transit time, and towards late. |
| The client number in HELLO | A peer's connection carries the requests of many clients. |
| 32 bits of time | No room for the client. Beyond 65 s the caller's CANCEL is exact enough. |

Two of n clients share one of the 65,535 numbers with a probability of about n²/131,070. They then share one fair queue, and nothing else.

**Compact ids and result bits were not built.** This is an estimate, not a comparison. An id costs 4 bytes and its answer 1, and both are copied in bulk. At the
few GB/s of a socket that is 1-2 ns, beside 31 ns an id for the cheapest batch and 183 for a shuffled one. Shuffled ids do not compress, bits would
save 0.9 of the 5 bytes, and either needs a second decoder while old readers run. The byte also has room for the third answer of [merged checks](merged-checks.md).
