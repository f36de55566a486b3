# One part of unknown format stopped all of `publish-all`

Found by an independent model tester, in 0.6.0.

**Symptom.** `vip/part-1.csv.tmp` kept `opted-out.txt` from being published, although an invalid input should fail only its own segment.

**Cause.** A first listing checked every part's format outside the segment's load.

**Fix.** That listing is deleted. Names are still checked before any load.

**Test.** `PublishAllCommandTest.aPartOfUnknownFormatFailsOnlyItsOwnSegment`.
