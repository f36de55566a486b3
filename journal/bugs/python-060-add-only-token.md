# The Python client of 0.6.0 failed every unsubscribe of a token with only `add`

An independent model tester found it before a release, by upgrading in the changelog's order. [Hiding the counts](add-right-reads-membership.md) sent null. We had checked that the old client needs the fields, but not that it needs integers.
The load committed, the client raised an error, and the queue never advanced.

Both counts are now -1 for such a token, which every typed client of 0.6.0's schema can parse, and which is no false count either.

**Test.** `WriterRightsTest.anAdderLearnsNoMembershipFromAResponse`.
