# A removed token's upload committed, and its export continued

An independent model reader listed it. Rights were checked once for each request, and an upload may take two hours. The manual listed that as a limit.

A writer checks the current rights again once it has the body, and before the swap. A reader does so for each chunk of an export.

Tests: `WriterRightsTest.anUploadDoesNotCommitAfterItsTokenIsRemoved` and `aReplacementChecksItsTokenBeforeItCommits`; `ReaderRightsTest.anExportEndsAfterItsRightIsRemoved`.
