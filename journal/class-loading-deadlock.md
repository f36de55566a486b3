# Pinned virtual threads deadlocked a starting reader

**Found by** an independent model tester. A reader that restarted under load never joined, in 1 of 4 runs of `fault-test
--scenario fleet`.

**Cause.** Two virtual threads waited for a class, which pinned both carriers. The thread that loaded it waited for a
`JarFile` monitor, whose next owner was a virtual thread without a carrier. JDK 25 does not replace a pinned carrier.

**Fix.** `Main` starts `CarrierWatchdog`, so every service and command has it. Every 250 ms it starts an empty virtual
thread. If that has not run after 250 ms, it doubles the carriers through `VirtualThreadSchedulerMXBean` until one is
free, and then restores the setting. The interleaving can still occur, but is a short stall, whichever class or lock is
involved.

**Rejected, by reasoning.** More carriers, preloading and a fixed XML provider only make it rarer. Platform threads need
a stack for each of several hundred store reads, which the memory limit does not allow.

**A wrong guess.** The first version raised the parallelism and submitted one task, and needed 50 s for 300 pinned
threads. `ForkJoinPool` starts a worker only when a task finds its queue almost empty or fills it. The watchdog now
submits empty tasks until a carrier starts.
That alone was no faster: the first new carrier ran the probe, and the setting was restored before the others had started.
It now stays raised for 250 ms.

**Test.** `CarrierWatchdogTest` runs `Main` in a JVM with two carriers, and pins 300 virtual threads in a class loader
or a static initializer. Only a later virtual thread releases them.

**Cost.** One thread and four empty tasks a second. A process whose virtual threads wait 250 ms for CPU time also gets
more carriers for a while.
