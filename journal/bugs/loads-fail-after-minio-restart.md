# Loads failed after a restart of MinIO

The project's own notes had it. After each graceful restart, up to 12 of 32 loads failed with `store_unavailable` on a GET of a history record, although MinIO was back.

## Cause and fix

MinIO closes a connection silently after a 412, so conditional PUTs carry `Connection: close`. One response without MinIO's `Server` header ended that for the life of the process.
A load whose record already existed then got a 412, sent its GET on the closed connection, and retried both requests together, with the same result for 30 s.

Only a successful response now ends the workaround, and any response of MinIO resumes it. The GET is also retried by itself.
In 15 restarts, 60 of 480 loads failed before the fix, and none after it.

## Tests

`MinioConnectionTest` and `InconsistentStoreTest.loadSurvivesAFailedRequestAfterEachFailedPrecondition`.

## Cost

None.
