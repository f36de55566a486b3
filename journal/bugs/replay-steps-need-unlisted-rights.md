# The replay's steps needed a right that they did not name

An independent model tester found it by following the manual: "use the original token, and add `--override-policy`" gave 403 for every token without `admin`. `check-store` also lists the store's root for its clock, which its row of permissions lacked.

No guard refuses an addition, so the steps now send those without the options, and name the right for other loads. The row has `s3:ListBucket`.

**Test.** `ReplayTest`, whose `Replayer` now sends additions without them.
