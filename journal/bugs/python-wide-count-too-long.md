# Python's last-seen versions made a valid expression too long

**Found by** an independent model tester, on 0.6.0. A count of 256 segments with eight versions each exceeded httpx's limit for a URL. A check of 65,535 characters failed once a minimum was added.

**Cause.** Minimums were added without regard to length, and every colon took three characters in the URL.

**Fix.** [Proofs in separate requests](../decisions/last-seen-proofs.md) leave one minimum for each segment. The query leaves `:@=(),` unescaped, and a text of over 60,000 characters has its runs of whitespace collapsed.
256 of the longest names, each in 32 parentheses and with one minimum, then take about 62,000. httpcore's `target` extension would avoid the limit, but by my reading it breaks requests through a forward proxy.

An expression that nearly fills the limit with version constraints of its own can still be refused.

**Test.** `test_minimums_make_no_valid_expression_too_long`. **Cost.** One request for each segment that has several unproved versions, once.
