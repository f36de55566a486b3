# Restricting the readers' former token split the fleet

An independent model tester found it. A token is sent only in HELLO, so open connections kept one that had lost its rights, and got `permission_denied` for ever.

A connection that is denied a right now reconnects if it has another token to send: a client its current first one, and a reader its next token for peers. The call is retried like any other after a lost connection.

Reconnecting whenever the first token changes was rejected. It fails calls for no reason, and does not help a reader whose own file changes later than its peer's.

Tests: `ReaderRightsTest.peersStayConnectedWhileTheirFormerTokenIsRestricted` and `aClientSendsItsReloadedTokenAfterADenial`.
