# The replay after a restore gave a rollback another target

Found by an independent model tester.

**Symptom.** After the manual's restore steps, the replayed `rollback opted-out 3` copied the ids of the original version 2, and
dropped a replayed unsubscribe. Every command exited with 0.

**Cause.** A replay assigns other version numbers, because it repeats loads that the copy already has. The manual did not say so.

**Fix.** The steps now translate every version number in a replayed load. They also repeat policy changes, and provide a reader for
query loads. Roost cannot translate a number itself, because the original history is lost.

**Test.** The tester's script passes with the translated number. No code changed.

**Cost.** The operator must record each replayed load's version.
