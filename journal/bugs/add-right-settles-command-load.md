# A token with only `add` settled a load of the command line

An independent model tester let a token with only `add` use a job's load ids first. The job's `roost publish --add` then exited with 0 without applying its id, or failed for good. Releases 0.6.0 and 0.7.0 do that, to bare tokens too.

A caller without a name meant the first load that anyone had sent with the id. That is how a token recognizes its own load at a writer whose file has not named it yet. The missing fact was whether a record comes from the caller's own secret.

A named token without `write` on the segment now adds 16 bits of its SHA-256 to its versions (the note `roost.token_hash`) and to the keys of its abort records. A caller without a name skips records with another hash, and continues under `ID~@`.
Such a token no longer writes start records, which no addition uses, so their format is unchanged.

| Option | Outcome |
| --- | --- |
| Separate load ids for bare tokens | [Tried and undone](restricted-token-escapes-cancellation.md): a token that was getting its name escaped its own cancellations. |
| Skip the names in the writer's token file | Removing a hostile token would make its records apply again, and two writers could disagree. |
| An option of the command line that names the token | Leaves bare tokens open, and changes replays. |
| Separate every named token | A job that falls back from a writer to the command line would commit twice. A token with `write` can remove the ids anyway. |
| The whole hash | Whoever reads the bucket could confirm a guess of the token. With 16 bits they can discard all but 1 in 65,536 guesses, which matters only for a weak token. The history omits the note, and no bare token's hash is stored. |

`roost cancel` may mean its own load or the token's. It still cancels both. If only the token's has published, either answer would be false for one of them, so it reports `conflict` with the token and the version.

Cost: no request more until two callers collide, and up to 5 bytes for each combined load. The command line's repeat of such a token's addition is a new load.
One pair of tokens in 65,536 has equal hashes and behaves as before, as do the records of 0.7.0 and earlier. A writer of 0.7.0 that has the token bare does not see its new cancellations.

Tests: `LoadIdTest.aTokenThatMayOnlyAdd...`, `aCancellationWithoutAName...` and `WriterRightsTest.loadIdsOfOneTokenSettleNoLoadOfAnother`.
`aBareTokenSeesTheLoadsAndCancellationsOfANamedOne` demanded the bug, since it used two secrets. It now renames one, and keeps two secrets for a token with `write`.
