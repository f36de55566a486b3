# The repair recipe made its own cursor expire

Found by an independent model tester, on b050df6.

**Symptom.** On a list of 2 billion ids, `restore_dropped_ids` failed with `version_expired` after a quarter of them. A second call failed at once.

**Cause.** Its cursor pinned a version of `opted-out`, which its own first addition replaced. By the second call, the good version had expired too.

**Fix.** It freezes the difference and iterates that segment, whose version stays current. Its copies have fixed names, so a later call finds them.

**Test.** `test_recipes.py::test_a_repair_resumes_after_the_good_version_has_expired`.

**Cost.** One more frozen segment during the repair.
