# Erasing one recipient ended a running send

**Found by** an independent model tester, on 0.6.0. The erasure published version 2 of the frozen audience. Once version 1 was collected, the send and every resume got `version_expired`. Until then it still mailed the erased id.

**Cause.** The recipe pinned the frozen version, and saved cursors that were bound to it.

**Fix.** It reads `NAME@>=N~TAG`, saves the next id of each part, and starts each page as a new query. Exempting sends from erasure was rejected, because the person would get the mail.
The final deletion has no load id any more, since a conflict with a concurrent erasure would have been final for it.

**Test.** `test_a_send_continues_without_an_erased_recipient`. **Cost.** None in requests. Ids that someone adds to a frozen audience can now get the mail.
