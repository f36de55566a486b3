# An empty `--token` turned authentication off

An independent model tester found it. `--token "$UNSET"` overrode the environment's token with none, and a loopback server accepted every request.

`TokenSources.loadServerTokens` refuses an empty option. It also refuses an empty variable if no other source gives a token, so the launcher no longer unsets those variables for a server.
An empty variable beside a real token still counts as unset. Clients still accept an empty token, which grants nothing.

Tests: `WriterCommandTest.refusesAnEmptyToken`.
