# Slow DNS failed loads and commands

Found by an independent model tester. It was a regression of [the shorter DNS cache](dns-cache-extends-outage.md), which has the cause, fix and tests.
