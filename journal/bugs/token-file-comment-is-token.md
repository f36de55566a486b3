# A comment in a token file was a token with every right

An independent model tester found it. `Authorization: Bearer #` deleted the opt-out list, because any line of one word was a bare token.

A line that starts with `#` is now a comment, and a byte order mark is skipped. `---`, `[mailer]`, `//mailer` and `mailer:` are refused, with the line number: ignoring them could silently drop a real token.

Rejected: allowing only RFC 6750's characters in a bare token. It is a cleaner rule, but 0.6.0 documents any printable character.

Cost: a token that starts with `#` can no longer stand in a file. A heading that is a plain word cannot be told from a bare token.

Tests: `TokenFileTest.ignoresCommentsAndAByteOrderMark` and `refusesLineWithoutQuotingIt`.
