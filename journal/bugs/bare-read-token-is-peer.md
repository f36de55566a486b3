# A client's bare token could send peer messages

An independent model reader listed it. A bare token had every right on a reader, even if the readers had a token of their own. Any token could also mark a count as a peer's part, which skips admission.

A bare token below a named token for peers now has only `read=*`. The order matters, because a rotation first adds the new token as the last line, while other readers know only the bare one.
When the line moves up, a reader that is denied [tries its next token](peer-connections-keep-restricted-token.md). A count without forwarding is admitted normally unless a peer sends it.

Tests: `ReaderRightsTest`, whose rows all run with the token `bare-client`.
