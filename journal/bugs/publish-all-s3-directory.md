# `publish-all s3://...` reported a missing local file

Known from the project's own earlier notes.

**Symptom.** `roost publish-all s3://exports/nightly/` failed with "no such file or directory", although the prefix existed.

**Cause.** The command reads only local directories, and passed the URL to `Path.of`.

**Fix.** It refuses an `s3://` argument, and says to download the directory or to run `roost publish` for each segment.

**Test.** `PublishAllCommandTest.refusesAPrefixAsTheDirectory`.

**Cost.** None.
