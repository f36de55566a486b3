# A whole token file without a last line feed stopped readers, and kept a removed token

An independent model tester found it in the first [fix for cut files](partial-token-file-grants-all-rights.md), before any release. A suspect last line refused the whole file, so a reload failed open for every token that the file revoked.

A reload now holds back only that line, and accepts it if it is unchanged. A start refuses only a guessable one.

Tests: `TokenFileTest.aSuspectLastLineDoesNotKeepARemovedToken` and `acceptsAFileWithoutALastLineFeed`.
