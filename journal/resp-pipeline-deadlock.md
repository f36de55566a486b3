# A long Redis pipeline deadlocked with the reader

**Found by** an independent model tester. A redis-py or Jedis pipeline of about 1.5 million ids blocked for ever.

**Cause.** These clients send a whole pipeline before they read. The reader stopped reading while its replies were
unsent, without a timeout.

**Fix.** When requests wait and the client has accepted nothing for 10 s, `RespSession` reads on and only counts the
commands. Each gets `-TRYAGAIN overloaded` with the advice to send shorter pipelines, in order, once the client reads.
The connection stays usable. Any connection that accepts nothing for 60 s is closed.

**Rejected, by reasoning.** Buffering as Redis does needs 16 MB for 4 million ids, and an event loop of a 512 MiB reader
has 3 MiB. Closing the connection hides the reason from the client.

**Test.** `SlowClientTest.pipelineThatIsSentBeforeAnyReplyIsReadGetsOneReplyForEachCommand`.

**Cost.** The end of such a pipeline is refused, not answered. So is the backlog of a client that pauses for 10 s with
full socket buffers.
