# Python wrote an enum's segment name to another segment

**Found by** an independent model tester, on 0.6.0. With `class Segment(str, Enum)` on Python 3.11, loads went to `Segment.OPTED_OUT` and queries to `opted-out`, so acknowledged unsubscribes read as absent.

**Cause.** The name was validated by its value, but entered the path through an f-string, which uses the subclass's `__format__`. httpx applied `str()` to the parameters.

**Fix.** `check_segment_name` returns a plain `str`, and `encode_parameter` converts every parameter once. Refusing subclasses would have broken the queries that already worked.

**Tests.** `test_parameters.py`. Its enum sets the newer formatting itself, since CI runs Python 3.10.

**Cost.** None. Ids that went to a segment named after an enum must be published again.
