# Python's freeze accepted a lost version outside a gap

Found by an independent model tester, in the review of [the freeze's check of recorded versions](python-freeze-ignores-last-seen.md), which has the cause, fix and tests.
