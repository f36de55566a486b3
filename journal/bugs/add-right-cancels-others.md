# One token settled another token's load

An independent model tester gave a partner only `add`, and used the mailer's next load ids first. The mailer's unsubscribes then got 400, 409 after a cancellation, or 200 without being applied:
the CRC32C by which repeats were compared is equal for an id and that id XOR a constant.

Repeats are now [compared by their ids](../decisions/repeats-without-checksums.md), and a load id belongs to a token's name (`LoadName`):

- A look-up that finds another name's version continues under `ID~@NAME`, as it continues after an undone addition. Start records do the same. So nothing changes, and nothing more is read, until two names collide.
- A named token's abort records have its name in their key. A marker record keeps a false hit of the abort filter at one more read.
- Records without a name apply to all tokens, so a repeat is recognized after a rotation from a bare token and after a replay from the command line. The command line and bare tokens mean the first load with the id.

I rejected a prefix on every load id, which would hide loads of 0.6.0 and a token's loads from the command line. Treating equal content from two names as a repeat fails too:
the partner adds an id early, its owner resubscribes, and the mailer's later unsubscribe does nothing.

A repeat under another name is a new load. Bare tokens and the command line needed [another fix](add-right-settles-command-load.md). My [first attempt](restricted-token-escapes-cancellation.md) protected bare tokens too, and caused a worse bug.

Tests: `LoadIdTest.theSameLoadIdOfAnotherTokenIsAnotherLoad`, `aRepeatWithOtherIdsAndTheSameChecksumIsRefused` and `WriterRightsTest.loadIdsOfOneTokenSettleNoLoadOfAnother`.
