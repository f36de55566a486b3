# A reader exited once after a pause (open)

Found by `.ci/checks/bench`, at fdc68e3.

**Symptom.** A reader refused connections from about a second after a pause of 3 s, as a hot segment was republished, until the benchmark restarted it 19 s later.
No answer was wrong. The test failed because the other reader got all requests.

**Cause.** Unknown: the test deleted its logs. A reader exits by itself only on an `OutOfMemoryError` or a crash of the JVM. Its sampled resident size stayed at 317 of 512 MiB or less.
I found no other check that could have signalled it.

**Attempt.** Eight runs of the same command, and 48 of its first 17 s, did not repeat it. `BenchProcessTest` now prints the readers' logs.
