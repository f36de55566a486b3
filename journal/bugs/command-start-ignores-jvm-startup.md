# A command removed an id that was added while its JVM started

An independent model tester found it, in 0.6.0 too, without any fault. A command took its default start when it parsed its options: 0.3 s after its launch, and 2 s on busy cores.
An addition that was sent and acknowledged in between counted as earlier, so `publish --remove` erased it. The earlier checker had a tolerance of 1 s, which hid that.

`bin/roost` now passes the time of its first line, and `LaunchTime` dates the load back to it.

| Rejected | Why |
| --- | --- |
| The process's start, from `/proc` | That is the time of the fork. A shell that ends with `exec roost`, as `bash -c` does by itself, would conflict with its own earlier loads. |
| The JVM's start | It omits the launcher, which can build a checkout. |

**Remainder.** Bash before version 5 has no such clock, and a wall clock that jumps back during the start hides that time. The load then starts as before.

**Cost.** Those 0.3 s also absorbed skew. A command that directly follows another machine's version now gets a needless `conflict` at a smaller difference of the two wall clocks.
A second independent model tester got it in 5 of 5 tries with a writer 0.5 s ahead, against none before, and not at 0.3 s ahead or 0.5 s behind.

**Test.** `LoadFlagsTest`.
