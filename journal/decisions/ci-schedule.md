# The order of CI

**Problem.** `.ci/run` took 1,173 s on 32 cores, and its limit is 1,200 s. Its three phases ran one after the other:

| Phase | Seconds | Bound by |
| --- | ---: | --- |
| `verify` | 450 | One chain of ten modules, because Maven builds a module only after its dependencies' tests. Storage takes 75 s and the reader 135 s. Most cores idle. |
| The fault check | 292 | Its faults' durations. It needs all cores. |
| 16 other checks | 431 | 1,602 s of work in four lanes of 8 cores |

The fleet check, 448 s, runs beside the last two phases.

| Option | Gain, estimated from that run's log | Decision |
| --- | --- | --- |
| Run the checks that need only jars beside `verify`, on a copy of the tree | 964 s of work leave the last phase, which falls to its longest check, 174 s. The copy's build costs about 30 s. | Chosen |
| Start the reader's longest tests first | About 45 s. One test waits for the write timeout of 60 s, and its class started among the last. | Chosen: a class of its own, and alphabetical order |
| Inject that timeout | Little more than the order gains on many cores, for a parameter in five product classes | No |
| Compile first, and test all modules at once | Up to 200 s of `verify`, but the early checks take as long as it does now | No: CI would no longer run the README's command |
| Build the copy beside `verify` | 30 s | No: two Maven processes would download the same artifacts into one repository. |

The estimate is 30 + 410 + 292 + 174 = 906 s, plus the contention between `verify` and the early checks.
The fleet check then ends at about the same time as the last lane, so a further gain must shorten both.

**A wrong guess.** `SlowClientTest`'s 83 s looked like the cost of sending 90 MB through a small socket buffer. It takes the same time on two busy cores.

**Result.** b40177d3 took 1,014 s: `verify` ended after 488, the fault check took 339, and the last checks 185.
One test failed in that run, because `ReaderMemoryProcessTest` assumed that the reader had read 600 partial batches by the time that the last was sent. It now waits for the first refusal.

The `outage` and `lossy` checks took 164 and 88 s on four cores. Each has a lane of the last phase, because both failed when a second cluster shared those cores. That should add about a minute.
