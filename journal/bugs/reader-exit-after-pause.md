# A paused reader of the benchmark got SIGHUP

Found by `.ci/checks/bench`, at fdc68e3.

**Symptom.** A reader refused connections from about a second after a pause of 3 s until the benchmark restarted it 19 s later.
No answer was wrong. The test failed because the other reader got all requests. 56 reruns did not repeat it.

**Cause.** When the shell that started a background job exits, the job's process group becomes orphaned. If a member is stopped at that moment,
the kernel sends SIGHUP and SIGCONT. On the test machine only the stopped member got SIGHUP, so the benchmark went on while its paused reader
drained for 3 s and exited. The same had [ended a paused writer](../decisions/fault-harness.md#a-paused-writer-exited-again) twice.

The failed run's reader logs and its shell command are lost, so this is an inference. Its pause came about 585 s after CI had started,
probably in the background of a shell that ran for about as long. Its report also matches a drain better than a crash. Each row is one run:

| Run | First refused sample | Hedges | Member count changes | Busiest reader |
| --- | --- | --- | --- | --- |
| The failure | 11 s | 0.000% | 0 | 2.00x |
| The shell exits at 7.5 s | 11 s | 0.000% | 0 | 2.00x |
| SIGKILL at 10.5 s | 11 s | 0.025% | 2 | 2.00x |
| The shell exits at 7.5 s, with the fix | 17 s, the scheduled kill | 0.100% | 4 | 1.03x |

**Fix.** `ManagedProcess` starts services through `nohup`. They still end with the JVM that owns them: SIGHUP to `roost dev` or to its
process group left no process. A reader or writer that is started directly still drains on SIGHUP.

**Test.** `ManagedProcessTest.serviceIgnoresSighupAndHasTheReportedPid`. `BenchProcessTest` also prints the readers' logs now.

**Cost.** `roost dev` and the benchmarks need `nohup`. Commands that a test pauses without `ManagedProcess` are not covered.

**Wrong guesses.**

- The republish: it began after the reader had gone.
- Off-heap memory or the collector: 50 readers took about 2,700 pauses of up to 3 s, with a publish a second and cold counts, and none exited.
  Twelve of them ran with continuous collections or injected allocation failures.
- The compiler's `MemLimit`, which an ordinary reader hits while it compiles `BuiltinClassLoader.loadClassOrNull`: 32 of those readers had limits of 1-8 MiB,
  and another 2,100 forced bailouts caused no crash.
- The kernel's out-of-memory killer: its counter was 0.
