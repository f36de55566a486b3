# A location could not be in another region

Found by an independent model tester.

**Symptom.** Either the store or the location refused the signature, whatever `AWS_REGION` was.

**Cause.** One region signed the requests of all clients.

**Fix.** `--backup-region` sets that of the location, for `backup`, `restore` and `repair`. `ROOST_BACKUP_SESSION_TOKEN` completes its own credentials.

**Remainder.** An `s3://` input must still be in the store's region.

**Test.** `StoreLocationTest.signsForItsOwnRegionAndSession`.
