# A token that was getting its name escaped its own cancellations

My fix of [one token settling another's load](add-right-cancels-others.md) caused this, and an independent model tester found it before a release. Bare tokens had load ids of their own.
While one writer's file had a token bare and another's had named it, a cancelled load committed, a published one was reported as cancelled, and a repeat committed twice.

Bare tokens now see every token's loads, as the command line does and as in 0.6.0. That gives up their protection from a named token that guesses load ids, which needs a hostile token and ends once they have names.

To have both, a record would need a hash of the secret itself, which every token with `read` could attack offline. Accepting only the names that a writer's file lacks would change a look-up's result whenever a token is removed.
A [later fix](add-right-settles-command-load.md) stores 16 bits of such a hash.
Renaming a token still starts new load ids.

Test: `WriterRightsTest.aBareTokenSeesTheLoadsAndCancellationsOfANamedOne`.
