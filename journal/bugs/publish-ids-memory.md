# `publish_ids` took 33 bytes for each id

Found by an independent model tester, on b050df6.

**Symptom.** 20 million ids took 650 MB, not the documented 220 MB.

**Cause.** httpx got the body as one chunk, and copied its remainder after each partial send.

**Fix.** The body is sent in blocks of 1 MiB, as a file is. The same load takes 11.1 bytes for each id, and 11.3 with asyncio.

**Tests.** `test_ids_take_about_11_bytes_each`.

**Cost.** None.
