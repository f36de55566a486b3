# A token with only `add` learned memberships

An independent model reader listed it. The response's cardinality told whether an id was new, and `superseded_count` whether it had a later event. The manual listed that as a limit.

Both are -1 for a token with neither `read` nor `write`, in a cancellation's response too. Our first choice, null, [broke the Python client of 0.6.0](python-060-add-only-token.md). A token with `write` keeps them, since its guards' messages have counts anyway.

Tests: `WriterRightsTest.anAdderLearnsNoMembershipFromAResponse`.
