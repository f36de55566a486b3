# A partly written token file granted every right (fixed, except at some starts)

An independent model tester found it. A poll that saw a file end within a token, or before its fields, made that word a bare token. A cut pattern also names another segment: `write=opted-out-test` becomes `write=opted-out`.

Only a last line without a line feed can be cut.

| Option | Outcome |
| --- | --- |
| Require the line feed | Exact, but `printf`, `kubectl --from-literal` and many editors omit it, and such servers would not start after the upgrade. |
| Accept a content only once two polls have seen it | A guess about time. A full disk leaves the cut for good. |
| **Refuse the line if the other lines or the content in use contradict it** | Chosen. |

A bare last word is suspect if it is shorter than a known token and either its prefix or under 16 characters, or if the content in use has fields. A changed last line with fields is suspect if it does not end in `*`,
and the previous content ended in a line feed or continued that line. A reload applies the other lines, and leaves that token as it was.

My first version refused the whole file, and any bare last word below a line with fields. A second independent model tester showed that this kept a leaked token valid after its removal, and stopped readers whose file 0.6.0 had accepted (`token-file-without-line-feed`).

**What remains.** A start has no previous content. A file cut within its first line, after 16 characters of a later token, or within a segment name of its last pattern, has the same bytes as a whole file that 0.6.0 documents, so no rule can refuse one and accept the other.
A reload accepts 16 or more characters of a new bare token among bare tokens; only its holder knows them.

Tests: `TokenFileTest.noTruncatedRewriteGrantsMoreThanTheWholeFile` and `noTruncatedNewLineGrantsMoreThanTheWholeFile` cut at every byte. `expectedFailureAStartRefusesEveryTruncatedLine` shows the remainder.
