# Three opt-out recipes failed on a list with event time

**Found by** an independent model tester, on 0.6.0. The repair of a truncated export, the replay after a restore and the stream of unsubscribes all got `guard_refused`.

**Cause.** They added ids without a time, and were tested only on a plain list.

**Fix.** The repair reads the latest export's time from the history and adds at exactly that time: a tie goes to the addition, and every later event still wins.
A parameter for the time was rejected, because an earlier one repairs nothing without an error. `record_consent` streams dated events, and the restore replays them through a writer before any reader starts.

**Tests.** `test_recipes.py` runs on both kinds of list. **Cost.** That file restores a backup twice, which took 19 s more.
