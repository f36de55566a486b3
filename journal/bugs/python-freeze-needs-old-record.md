# Python's freeze needed the record of an old version

Found by an independent model tester. It was a regression of [the freeze's check of recorded versions](python-freeze-ignores-last-seen.md), which has the cause, fix and tests.
