# An `AsyncClient` failed on its second event loop, and leaked if it was not closed

**Found by** an independent model tester, while the bugs of 0.6.0 were being fixed. With one `asyncio.run` for each call, some checks raised "Event loop is closed". An earlier tester had seen each unclosed client keep three descriptors.

**Cause.** A new loop replaced the native driver, but not the HTTP connections. And a loop refers to a driver through its sockets, so no collection closed them.

**Fix.** The pools are replaced with the driver, and a closed client stays closed. A finalizer of the client closes its driver on the loop's thread.

**Tests.** `test_an_async_client_follows_its_caller_to_another_event_loop`, `test_an_unclosed_async_client_closes_its_connections`. **Cost.** Each loop opens new connections.
