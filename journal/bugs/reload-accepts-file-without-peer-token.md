# A reader reloaded a token file that it refuses at its start

An independent model tester found it. The rule that a reader needs a token for peers was in the constructor of its settings, and the rule that a read token cannot publish in the writer's command. Reloads ran neither.

Both are now validators of `Tokens`, which run at the start and on each reload.

Tests: `ReaderRightsTest.refusesAReloadWithoutATokenForPeers`.
