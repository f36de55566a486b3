# A deletion or rollback ignored its request's body

Found by an independent model tester, in the review of [the same mistake in a policy change](policy-patch-ignores-body.md).

**Symptom.** A DELETE with ids in its body, meant as a removal, deleted the segment. `curl -d base=1` committed without that base.

**Cause.** Both endpoints read their body and discarded it.

**Fix.** They refuse any body but an empty one or `{}`.

**Tests.** Two cases of `SegmentEndpointsTest.refusesAnInvalidRequest`. The tests that sent ids with every kind of load now send them only with a PUT.

**Cost.** A caller that sends another body must drop it.
