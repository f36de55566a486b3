# The readers' token could lift guards and erase the id history

An independent model tester found it. Peers need `admin=*`, and `admin` alone could lift grow-only, shorten the update retention, or turn on event time, which refuses every undated unsubscribe. Only an earlier expiry needed `write`.

`SegmentPolicy.isDestructiveChangeOf` compares every field, and such a change needs `write` too. A new `peer` right was rejected: every existing file would have had to change, and would have stayed open until then.

`admin` alone can still make a policy stricter, which can refuse removals but loses nothing. Cost: a token that loosens policies needs `write`.

Tests: `WriterRightsTest.aDestructivePolicyChangeNeedsWrite`. It replaces `onlyWriteAdvancesAnExpiry`, of which one allowed row is now refused.
