# `--expire-after` needed a permission that the manual does not list

An independent model tester found it before a release, while testing [the restart of an expiry](expire-after-not-restarted.md). Turning the expiry on deleted the old mark, which a publisher with the documented permissions may not do.

It now overwrites the mark with one for version 0.

Test: `LifetimeTest.turningAnExpiryOnNeedsNoPermissionToDelete`.
