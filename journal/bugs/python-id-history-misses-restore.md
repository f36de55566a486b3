# A Python client missed the loss of a version that an id's history had shown

An independent model tester found it before a release, while testing [the first fix](python-id-history-not-last-seen.md). The client recorded only a number, which a restored disk can give to other ids.

The page now has the segment's `version` and `version_tag`, and the client records both.

Test: `test_an_id_history_sets_the_last_seen_version`.
