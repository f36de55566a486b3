"""Checks over the native protocol (docs/protocol.md, journal/decisions/python-native-checks.md).

`dispatcher` and the modules below it hold all protocol logic. They use non-blocking sockets and
never wait. `blocking` and `asynchronous` only tell them which sockets are ready.

Invariant: no check waits for a connection to open. It uses the best one that is open, and HTTP
if there is none.
"""
