# A note attributed a load to another caller's token

An independent model tester found it. `--note roost.token=mailer` was accepted, because the writer passes a token's name to `LoadOptions` as that note.

`LoadFlags`, the only place where a user gives notes, refuses the name. Whoever has the store's credentials can still write any record by hand.

Tests: `WriterCommandTest.refusesANoteThatNamesAToken`.
