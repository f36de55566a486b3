# A damaged object without a checksum loads wrong ids (open)

An independent model reader listed it among the limits that the journal of 0.6.0 admits.

**Why no fix is possible.** Under SSE-KMS or SSE-C without an upload checksum, an object with one changed digit gives the same responses as an intact upload of that digit. Reading twice excludes only damage in transit.
Refusing all such objects [would refuse 6 of 8 ordinary uploads](s3-input-unverified-bytes.md) to such a bucket. Compression or an upload checksum supplies the fact. `tools/known-issues/test_inputs.py` has a strict expected failure.
