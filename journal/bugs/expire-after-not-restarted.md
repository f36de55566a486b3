# Turning an expiry on deleted a segment at once

An independent model tester set `--expire-after`, let one collection run, turned it off, and later set 20 s. The segment was deleted a second after that change.
The collector's marker named only the version, so the time without an expiry counted. The same held while `--max-removed-share` below 1 suspended the expiry.

A policy change that turns the expiry on now deletes the mark before its compare-and-swap. A collector reads the pointer first, so one that sees the new policy cannot see the old mark.
One that judged the old policy loses, because the tombstone names the policy's revision.

I rejected putting the revision in the mark. Every policy change raises it, also one to the same values, so a tool that applies its policies hourly would have stopped all expiry.
The manual promises that setting it again does not restart it.

The cost is one DELETE when an expiry is turned on. Test: `LifetimeTest.timeUnderAnEarlierExpiryDoesNotCount`.
