# A probe absorbed the cancellation of a Python count

Found by an independent model tester. [python-async-cancellation-lost.md](python-async-cancellation-lost.md) has the cause, the fix and its test.
