# A token with only `add` can test what a load without a name added (open)

An independent model tester found it. [The separation of load ids](add-right-settles-command-load.md) has one direction, but the manual promised both.
Such a token that sends a load id which the command line or a bare token has used gets 400, or 200 if it names the same ids. If it can guess the load id, that tests one candidate a request.

We corrected the manual, and did not attempt a fix. The token must accept a record without a name, because it may be its own from when it was bare, or an operator's replay of its load.
To tell them apart, every record would need a mark of the command line or bits of a bare token's hash, and [the latter were rejected](add-right-settles-command-load.md).
After a rotation or such a replay, a redelivered addition would then apply again and put a removed id back, which is worse than this leak. Named tokens do not have it.

**Test.** `LoadIdTest.expectedFailureATokenThatMayOnlyAddLearnsNothingFromALoadWithoutAName`.
