# go-redis 5 was listed as safe, but takes a partial line for a reply (open in the library)

**Found by** an independent model tester, on 0.6.0. Behind a proxy that cut or stalled a line, `SCARD` returned 123 for 123456, and later `SISMEMBER` calls got their predecessors' answers.

**Cause.** The library's `ReadLine` returns an unterminated line and discards the error. Our test cut only one-digit replies and disabled the timeout.

**Why no server can prevent it.** The library accepts only `:DIGITS` as a count, and each prefix of that is another valid count. After a stall it finds the rest of the line, whatever the line was,
and reports an empty reply as a server error, which keeps the connection. The server has sent whole replies and sees no fault. The library sends neither `HELLO` nor `CLIENT SETINFO`,
so it cannot be refused without refusing every plain client. The same holds for the [other unsafe libraries](../decisions/resp-errors-and-partial-replies.md), whose other encodings were tried before.

**What changed in the server.** A reader asked for a reset only after a write had been partial, so a kill between the two still sent a FIN, on which Lettuce joins two replies. It now sets `SO_LINGER` before each RESP write,
and clears it after a complete one. Keeping it set for the whole connection needs no system calls, but a graceful stop would then discard replies that the kernel still holds.

The manual lists go-redis 5 as unsafe. The other libraries passed the new cut within a count and a stall of 4 s.

**Tests.** `ResetOnCloseTest`; `RedisClientFaultTest.aStallWithinAReplyChangesNoAnswer` and `expectedFailureGoRedisReadsAPartialCount`.

**Cost.** Two `setsockopt` calls for each RESP write; a pipeline shares them.
