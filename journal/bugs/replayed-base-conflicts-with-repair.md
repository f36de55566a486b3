# The restore steps gave a replayed base a number that always conflicted

Found by an independent model tester.

**Symptom.** After `repair --object`, the replay of a load with `--base 1` exited with `conflict`.

**Cause.** The steps kept a base that the copy has, but the repair had published a later version.

**Fix.** A replayed base is now the segment's current version, as the original's was. No code changed.

**Test.** The tester's script passes with that step, also for an addition after `--object none`.
