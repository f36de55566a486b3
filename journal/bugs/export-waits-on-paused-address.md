# A paused reader at a host name's first address was never left

Found by an independent model tester, in the review of [the fix for listed readers](export-waits-on-paused-reader.md). b050df6 has it too.

**Symptom.** With a name for two readers, of which the first was paused, `roost count` failed after 10 s and `roost export` waited for 5 minutes.

**Cause.** The kernel accepts connections for a paused process, and both clients tried further addresses only after a failed connection.

**Fix.** The export treats each address as a reader of its own. The Java client tries last the address that did not answer its previous HELLO.

**Test.** `QueryCommandTest.triesEveryAddressOfAHostName`.

**Cost.** None. Leaving such an address takes 5 to 7 s.
