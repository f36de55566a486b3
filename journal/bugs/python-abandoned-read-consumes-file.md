# An abandoned TLS read consumed bytes of another file

Found by an independent model tester, in the review of the unreleased [failover of Python's scans](python-scan-waits-on-paused-reader.md).

**Symptom.** After a failover or Ctrl-C, and `close()`, five bytes vanished from the next file that the program opened. `publish_ids` of that file
was acknowledged with a wrong id.

**Cause.** `close()` closed the socket of a request whose thread still waited in a TLS read. The file got the descriptor's number, and OpenSSL read from it.

**Fix.** The blocking client closes only idle connections. A request in flight closes its own when it ends.

**Test.** `test_close_leaves_a_request_in_flight_to_close_its_own_connection`.

**Cost.** An abandoned or interrupted scan keeps its connection, and so runs on its reader, until its response, its timeout or the end of the process.
