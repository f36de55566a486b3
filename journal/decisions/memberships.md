# The segments that hold an id

## Problem

"Which of this tenant's segments hold the id?" took a listing and a check for each segment. The target is one request, with each segment at one version,
in under 5 ms for 200 cached segments.

## Options

| Option | Requests between readers | Verdict |
| --- | --- | --- |
| A check for each segment, as `explain` did | One for each remote segment | Replaced |
| A new evaluator and a new peer message | One for each peer | Repeats admission, routing and failover |
| A check of `a XOR b XOR ...`, whose cells are then read | One for each peer | Chosen: a XOR needs every cell |

`explain` now works that way, and memberships are a listing followed by an explanation. So a page has at most 256 segments, the limit of an expression.

- The listing returns only names. `GET /v1/segments` reveals versions and so ends deferred switches, which would send a hot segment's checks to an
  unloaded version.
- A segment that is deleted between the two steps is dropped, and the rest is checked again.
- A client cannot send its last-seen versions before it knows the names. The Java client therefore lists and then explains, in two round trips. The Python
  client sends one request, and reads again each segment whose version differs from its last-seen one.
- The listing used to continue past its prefix for as long as it met deleted segments. It now stops at the first name beyond it.

## Cost

Each page is an expression of about 55 kB in the expression caches of the readers that take part. Requests for thousands of different prefixes therefore evict
checks' expressions, which are parsed again. That was not measured.
