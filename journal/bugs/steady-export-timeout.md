# An export was cut although its client kept reading

**Found by** an independent model tester. A client that read 1,000 ids/s was disconnected after 60 s.

**Cause.** The timeout ran until a write completed. Linux reports a socket writable only when a third of its send
buffer, about 1.4 MB, has drained.

**Fix.** `WriteStallTimer` replaces the timer of each chunk. With epoll it takes progress from `TCP_INFO`: the time
since the kernel last sent data and received an acknowledgement. Elsewhere only a completed write counts. A client's
reads become visible only when its kernel reopens the receive window.

**Test.** `WriteStallTimerTest`.

**Cost.** One system call a second for each connection with unsent replies.
