# A hanging disk read blocked the shutdown

**Found by** an independent model tester. Seventy seconds after SIGTERM a reader still held its port, and refused every
query.

**Cause.** `DiskTier.close` interrupted its workers. Interrupting a thread inside a `FileChannel` operation closes the
channel on the caller's thread, which waits for the system call.

**Fix.** A daemon thread sends the interrupts, so `close` waits only its one second.

**Test.** `DiskFaultTest.closesWhileAReadHangs`.

**Cost.** None.
