"""The connection to one reader: its opening, its frames and its health."""

import random
import socket
import ssl
import time
from collections.abc import Callable
from typing import Protocol

from .frames import CANCEL, DECODING_ERRORS, HEADER, MAGIC, MAX_PAYLOAD_LENGTH, PING
from .handshake import Steps, Target, open_socket
from .settings import NativeSettings

TICK_SECONDS = 0.05
"""Failure detection counts ticks and not time, so that a busy or idle caller suspects nobody."""

PING_REQUEST_ID = 1

_PING_TICK_COUNT = 2
_SUSPICION_TICK_COUNT = 6
_TIMEOUT_TICK_COUNT = 100
_INITIAL_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_EXPONENT = 8
_AVOIDANCE_SECONDS = 2.0
# More than a TLS record, so that no decrypted bytes stay where a selector cannot see them.
_READ_LENGTH = 1 << 16
_WOULD_BLOCK_ERRORS = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Reactor(Protocol):
    """Calls handlers, one at a time, when their sockets are ready."""

    def watch_socket(self, descriptor: int, is_writing: bool, handler: Callable[[], None]) -> None:
        """Call `handler` while the socket is readable, or with `is_writing` also while writable."""

    def forget_socket(self, descriptor: int) -> None: ...


class Listener(Protocol):
    def handle_frame(
        self, endpoint: "Endpoint", type: int, request_id: int, epoch: int, payload: bytes
    ) -> None:
        """Raise one of `DECODING_ERRORS` to end the connection."""

    def handle_state_change(self, endpoint: "Endpoint") -> None: ...


class Endpoint:
    def __init__(
        self, target: Target, settings: NativeSettings, reactor: Reactor, listener: Listener
    ) -> None:
        self.target = target
        self.is_usable = False
        """Whether the connection is open, and its reader is not suspected."""
        self.avoidance_end_time = 0.0
        """Nonzero while others are preferred, after an error that may be only this reader's."""
        self.output = bytearray()
        """The frames that `send_frames` has yet to send."""
        self._settings = settings
        self._reactor = reactor
        self._listener = listener
        self._handshake: Steps[socket.socket] | None = None
        self._socket: socket.socket | None = None
        self._descriptor: int | None = None
        self._is_writing = False
        self._input = b""
        self._silent_tick_count = 0
        self._attempt_count = 0
        self._failure_count = 0
        self._retry_time = 0.0

    @property
    def is_starting(self) -> bool:
        """Whether the first connection has neither opened nor failed."""
        return self._attempt_count <= 1 and self._handshake is not None

    def connect_if_due(self) -> None:
        if self._socket or self._handshake or time.monotonic() < self._retry_time:
            return
        self._handshake = open_socket(self.target, self._settings, self._attempt_count)
        self._attempt_count += 1
        self._silent_tick_count = 0
        self._advance_handshake()

    def _advance_handshake(self) -> None:
        if self._handshake is None:
            return
        # A step may close the socket, which a forked child would keep in the parent's selector.
        self._forget_socket()
        try:
            if wait := next(self._handshake):
                self._watch_socket(*wait, self._advance_handshake)
        except StopIteration as stop:
            self._handshake, self._socket = None, stop.value
            self._failure_count = self._silent_tick_count = 0
            self._watch_socket(stop.value.fileno(), False, self._transfer_bytes)
            self._set_usable(True)
        except (OSError, *DECODING_ERRORS):
            self.close()

    def add_cancellation(self, request_id: int) -> None:
        """The frame leaves with the next tick."""
        if self._socket:
            self.output += HEADER.pack(MAGIC, CANCEL, 0, request_id, 0, 0)

    def send_frames(self) -> None:
        connection, output = self._socket, self.output
        if connection is None:
            return
        try:
            while output:
                del output[: connection.send(output)]
        except _WOULD_BLOCK_ERRORS:
            pass
        except OSError:
            return self.close()
        if self._is_writing != bool(output):
            self._watch_socket(connection.fileno(), bool(output), self._transfer_bytes)

    def _transfer_bytes(self) -> None:
        if self._is_writing:
            self.send_frames()
        if self._socket is None:
            return
        try:
            if not (received := self._socket.recv(_READ_LENGTH)):
                return self.close()
            self._silent_tick_count = 0
            if not self.is_usable:
                self._set_usable(True)
            self._decode_frames(self._input + received)
        except _WOULD_BLOCK_ERRORS:
            pass
        except (OSError, *DECODING_ERRORS):
            self.close()

    def _decode_frames(self, data: bytes) -> None:
        start = 0
        while len(data) - start >= 16:
            magic, type, _, request_id, epoch, length = HEADER.unpack_from(data, start)
            if magic != MAGIC or length > MAX_PAYLOAD_LENGTH:
                raise ValueError(f"a frame has the magic byte {magic} and the length {length}")
            end = start + 16 + length
            if end > len(data):
                break
            self._listener.handle_frame(self, type, request_id, epoch, data[start + 16 : end])
            start = end
        if self._socket:
            self._input = data[start:]

    def run_tick(self, has_requests: bool) -> bool:
        """Detect failures, and return whether another tick must follow."""
        if 0 < self.avoidance_end_time < time.monotonic():
            self.avoidance_end_time = 0
            self._listener.handle_state_change(self)
        if self._handshake:
            self._silent_tick_count += 1
            self._advance_handshake()
            if self._silent_tick_count > _TIMEOUT_TICK_COUNT:
                self.close()
            return True
        self.send_frames()
        if not self._socket or (self.is_usable and not has_requests):
            self._silent_tick_count = 0
            return False
        self._silent_tick_count += 1
        # A reader answers PING at once, however long its checks wait for the store.
        if self._silent_tick_count == _PING_TICK_COUNT:
            self.output += HEADER.pack(MAGIC, PING, 0, PING_REQUEST_ID, 0, 0)
            self.send_frames()
        elif self._silent_tick_count == _SUSPICION_TICK_COUNT:
            self._set_usable(False)
        elif self._silent_tick_count > _TIMEOUT_TICK_COUNT:
            self.close()
        return True

    def prefer_others(self) -> None:
        # A balancer sends a new connection to a ready reader.
        if self.target.upgrade_request:
            return self.close()
        was_avoided = self.avoidance_end_time > 0
        self.avoidance_end_time = time.monotonic() + _AVOIDANCE_SECONDS
        if not was_avoided:
            self._listener.handle_state_change(self)

    def close(self) -> None:
        """End the connection or its handshake. The next may begin after a backoff."""
        was_first_failure = self._failure_count == 0
        self._forget_socket()
        for resource in self._handshake, self._socket:
            if resource:
                resource.close()
        self._handshake = self._socket = None
        self._input, self.output = b"", bytearray()
        backoff = _INITIAL_BACKOFF_SECONDS * 2 ** min(self._failure_count, _MAX_BACKOFF_EXPONENT)
        self._retry_time = time.monotonic() + backoff * random.uniform(1, 1.5)
        self._failure_count += 1
        if was_first_failure:
            self._set_usable(False)

    def _set_usable(self, is_usable: bool) -> None:
        self.is_usable = is_usable
        self._listener.handle_state_change(self)

    def _watch_socket(self, descriptor: int, is_writing: bool, handler: Callable[[], None]) -> None:
        self._forget_socket()
        self._reactor.watch_socket(descriptor, is_writing, handler)
        self._descriptor, self._is_writing = descriptor, is_writing

    def _forget_socket(self) -> None:
        if self._descriptor is not None:
            self._reactor.forget_socket(self._descriptor)
            self._descriptor, self._is_writing = None, False
