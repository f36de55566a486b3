# Pinned virtual threads deadlocked a starting reader

**Found by** an independent model tester. A reader that restarted under load never joined, in 1 of 4 runs of `fault-test
--scenario fleet`.

**Cause.** Two virtual threads waited for a class, which pinned both carriers. The thread that loaded it waited for a
`JarFile` monitor, whose next owner was a virtual thread without a carrier. JDK 25 does not replace a pinned carrier.

**Fix.** The deadlock needs a runnable virtual thread that gets no carrier. `VirtualThreads` creates every virtual thread on
`CarrierPool`, in which a free carrier has been signalled whenever a task is queued. That needs no timer and no knowledge of the
class or lock. Only one signal is outstanding, so the pool grows slowly under CPU overload, and a carrier exits after 5 idle seconds.

The Java client starts no virtual threads. `Publisher` in a user's JVM starts platform threads, unless that JVM opens `java.lang`.

## Designs

One run each of `bench --scale local --segments 300 --shrink 2 --readers 1 --rate 8000 --warm-up 15 --duration 15`. The driver,
the store and a cold 512 MiB reader shared 3 cores of a busy machine, so small differences are noise.

| Design | Failed checks of 238,000 | Median, ms | Reader CPU per check, µs | Peak threads | Peak RSS, MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| The JDK's scheduler with two carriers (deadlocks) | 0 | 0.24 | 116 | 80 | 477 |
| A platform thread for each task (`-XX:-VMContinuations`) | 43,904 | 1.66 | 185 | 297 | 491 |
| A cached thread pool as the scheduler | 0 | 0.32 | 116 | 93 | 482 |
| `CarrierPool` (chosen) | 179, all in the first 15 s | 0.21 | 110 | 85 | 475 |

- **A cached thread pool** would do by these numbers. By reading, its `execute` can park at the pool's lock and so consume the
  permit with which `FetchScheduler` resumes an attempt, and each submitter starts a thread of its own when none is idle.
- **The JDK's scheduler with a parallelism of 32,767** needs only public API. The guess was that it would start no more carriers
  than there are virtual threads. The driver of `bench-overload` had 1,086 carriers for 93 virtual threads.
- **A watchdog** was the first fix (in ca33540). It doubled the carriers when an empty task had waited for 250 ms, so it only recovered.
- **Preloading and a fixed XML provider** make it rarer, since lambdas and libraries define classes at any time. Not built.

**Tests.** `VirtualThreadsTest` pins 300 threads in a class loader whose monitor an unmounted thread owns, and in a class initializer.
It also fails if a module starts a virtual thread in another way. `CarrierPoolTest` races tasks against expiring carriers.

**Cost.** JDK 25 accepts a scheduler only through an internal constructor, so `bin/roost` opens `java.lang`, and a later JDK needs a
check of that call. More than two store reads can now compete with the event loops for CPU time. The guarantee ends if the
operating system refuses a new thread.
