# A named token can settle a load of the command line (open)

An independent model tester let a token with only `add` use a job's load ids first. The job's `roost publish --add` then exited with 0 without applying its id, or failed for good. Release 0.6.0 does the same.

The command line and bare tokens mean the first load that anyone sent with an id. That is how they recognize the repeat of a token's load, as a replay after a restore must.
The repeat and the job's own load send the same bytes, so only the caller can say whose load it means.

I tried separate load ids for bare tokens, and [undid that](restricted-token-escapes-cancellation.md). For the command line, a fix needs an option that names the token whose load is repeated or cancelled,
and replays that pass it. I had no time for that. Until then, such jobs need load ids that others cannot guess, or a named token at a writer.

Test: `LoadIdTest.expectedFailureANamedTokenCancelsNoLoadOfABareToken`.
