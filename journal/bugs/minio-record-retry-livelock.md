# Recording an existing version on MinIO retried for 30 s

An independent model tester served a gateway's 503 at MinIO's address for 2 s, and later killed a publisher after its pointer write. The next addition took 15-28 s or failed.
The cause, fix and tests are those of [loads that failed after a restart](loads-fail-after-minio-restart.md).
