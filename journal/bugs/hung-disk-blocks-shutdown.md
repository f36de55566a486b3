# A hanging disk read blocked the shutdown

**Found by** an independent model tester. Seventy seconds after SIGTERM a reader still held its port, and refused every
query.

**Cause.** `DiskTier.close` interrupted its workers. Interrupting a thread inside a `FileChannel` operation closes the
channel on the caller's thread, which waits for the system call.

**Fix.** A daemon thread stops the pool, and `close` joins it for one second. A first attempt moved only the interrupts
there and still hung, because `awaitTermination` needs the lock that `shutdownNow` holds.

**Test.** `DiskFaultTest.closesWhileAReadHangs`.

**Cost.** None.
