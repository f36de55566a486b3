# A version without a tag is answered with other ids after an unconfirmed restore (open)

An independent model reader listed it from the journal. It is the visible effect of [an unconfirmed restore](unconfirmed-restore.md): the number is used again, and `@N` or `@>=N` names nothing else.

No reader can fix it. The request and the store are [the same as without a restore](../decisions/version-tags.md#what-no-design-removes), where the query must be answered.
Refusing numbers without a tag would refuse every such query of a healthy store. Random version numbers would make a reuse unlikely, but `@>=N` would still be met by a higher one,
unless each reader looked up every N in the history, and callers could no longer count versions.

**Tests.** The two strict expected failures in `tools/known-issues/test_wrong_answers.py`.
