# A long Redis pipeline deadlocked with the reader

**Found by** an independent model tester. A redis-py or Jedis pipeline of about 1.5 million ids blocked for ever.

**Cause.** These clients send a whole pipeline before they read. The reader stopped reading while its replies were
unsent, without a timeout.

**Fix.** When requests wait and the client has accepted nothing for 2 s, the reader answers on into a `ReplyBacklog`. It
deflates the replies, because 4 million ids take 16 MB and an event loop of a 512 MiB reader has 3 MiB. It is charged to
that budget, grows only while half of it is free, and is held back in a store outage. If it is full and the client accepts
nothing for 60 s, `RespSession` only counts the remaining commands, and each gets `-TRYAGAIN overloaded`, in order.

**A failed attempt** refused after 10 s, without a backlog. An independent model tester showed that a client which read
1,000 replies a second then had 1.92 of 3 million checks refused: its TCP window reopened only every 16 s or more.

**A wrong answer in the second attempt,** also found by an independent model tester: a connection with a backlog was not
marked as closing after a fatal refusal, so pending replies followed that refusal, each one position late. It is now marked
at once, and any failure discards the backlog and closes
(`ConnectionLimitsTest.sendsNoReplyAfterAFatalErrorThatWaitsInTheReplyBacklog`).

**Tests.** `answersAPipelineWhoseRepliesExceedTheSocketBuffers` and
`pipelineThatIsSentBeforeAnyReplyIsReadGetsOneReplyForEachCommand` in `BlockedPipelineTest`.

**Cost.** The end of a pipeline beyond the backlog is refused after 60 s. A client whose window stays closed for 60 s is
refused or disconnected, even if it reads a little. A slow consumer's answers are computed further ahead of its reads.

## Exact rules in 0.6.0

redis-py and Jedis send a whole pipeline before they read. Beyond about a million ids the sockets are full, and after 2 s
the reader keeps further replies in memory: up to 32 MiB, compressed to at most 1 MiB, while half of its connection buffers are
free. Answers among them wait for the end of a store outage. If replies then stay unread for 60 s, the remaining commands get
`-TRYAGAIN overloaded`. Pipelines of up to 100,000 ids avoid these delays.

## The stall of 60 s stays

With redis-py, random members and a 512 MiB reader, 2 and 5 million ids took 5 and 8 s without a refusal. Of 9 million, 3.3 million were refused after 66 s.
No change was made. Until its TCP window reopens, a slow consumer sends the reader the same bytes as a blocked one, so a quicker refusal would repeat the failed attempt above.
