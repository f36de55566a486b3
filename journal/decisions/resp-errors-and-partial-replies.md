# RESP errors and partial replies that look like answers

**Problem.** phpredis returned `false` for a misspelt segment or a corrupt chunk, which a caller reads as "not opted out". Lettuce and node-redis 4
gave wrong answers after a connection ended within a reply. Only three libraries had been tested, and only on good replies.

**Method.** A proxy in front of a real reader replaced one reply with each of the 13 error codes, or ended the connection after each byte of a
`SISMEMBER` and a `SMISMEMBER` reply (18 lengths), with a FIN and with a reset. The next query had other answers, which exposes state that a library kept.

| Library | Codes read as "not a member" | Wrong or hanging of 18, FIN | With a reset |
| --- | ---: | ---: | ---: |
| Jedis 8.0.2, redis-py (RESP2 and 3), node-redis 5.12 and 6.4, ioredis 6.2, GLIDE 2.6, redigo 1.8, go-redis 5 ([unsafe for other replies](../bugs/go-redis-partial-line.md)) | 0 | 0 | 0 |
| Lettuce 7.9.0 | 0 | 8 | **0** |
| Lettuce with `REJECT_COMMANDS` | 0 | 0 | 0 |
| node-redis 4.7.1 | 0 | 13 | 13 |
| phpredis 5.3.7 | **9**, now 0 | 2, one of them a crash of PHP | 2 |
| phpredis, pipelined | **9**, now 0 | 4 | 4 |
| Predis 1.1.10 | 0 | 6 | 6 |

**Errors.** phpredis returns `false` for a fixed list of prefixes, `ERR` among them, and throws for any other. So errors now start with `-ROOSTERR`.
That includes an unknown command, since `HEXISTS` or `ZSCORE` returning `false` also reads as "not a member". The words `unknown command` stay, and every
library above still connects. Unknown `CLIENT` subcommands keep `-ERR`: none is a query.

**Partial replies.** [Five other encodings](../bugs/lettuce-replay-shifts-answers.md) had failed for Lettuce, and I expected the way of closing to change nothing.
That was wrong: on a reset Lettuce fails the command, and on a FIN it sends it again and joins both replies. So a reader sets `SO_LINGER` to 0 while it has
unsent replies. The kernel then resets the connection at any close, also after SIGKILL.

| Option | Outcome |
| --- | --- |
| Reset only while replies are unsent | Chosen. Two system calls for each stall, and none on the path of a check. A kill between the partial write and the next system call gave a FIN, until [each RESP write was covered](../bugs/go-redis-partial-line.md). |
| Always reset | Not built. A rolling restart would fail the commands that Lettuce now repeats safely. |
| Answer node-redis 4's `CLIENT SETINFO` with an integer, which clears its stale number | Not built. By reading its decoder, that cannot clear a stale array, whose missing length the new connection cannot know. |
| Refuse unsafe libraries by `CLIENT SETINFO` | Not built. It refuses ordinary use, and these PHP versions do not send it. |

**What no server can fix.** A proxy chooses its own FIN. The PHP libraries strip two bytes from a line without checking that they are CR and LF, so `:1` reads
as 0 whatever the server meant to send next. The second connection has the same bytes as a first one. So a library that discards a partial reply is an
assumption, and `docs/resp.md` names the safe ones. The Predis and phpredis cases were new; only Debian 12's versions were available.

**GLIDE** could not connect at all, because `INFO` had no `role:master`. It has one now.

**Tests.** `RedisClientFaultTest` and `SlowClientTest.aCloseWithUnsentRepliesIsAReset`.

**node-redis 5.12.5 is not safe either.** One trial for each length had passed, until a CI run failed with `:1\r` and a reset. Against a mock server, the next `SMISMEMBER` then returned one value
instead of three in 24 of 5,519 trials, and never after a shorter cut. node-redis 6.4.0 was right in all 11,455 such trials, and ioredis in 76. The other libraries still have one trial for each length and run.
