# A load listed its parts before it started

Found by an independent model tester, on b050df6.

**Symptom.** `publish` and `publish-all` listed one part, another load published two, and the first then replaced that version with its one
part. A second `publish-all --load-id` also overwrote a load from between the runs.

**Cause.** The listing fixed the content before the start version was read. `publish-all` started each load at its turn.

**Fix.** `publish` starts before it lists. `publish-all` starts every load before the first one runs, and lists each directory again when it
reads it.

**Tests.** `PublishAllCommandTest.overwritesNoLoadThatIsPublishedDuringTheRunOrBeforeItsRepeat`.

**Cost.** One more pointer read for each segment, and a start record with `--load-id`. A load now conflicts with any version from during the
run.
