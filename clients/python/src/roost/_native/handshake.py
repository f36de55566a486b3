"""Opens an authenticated connection to a reader of the client's store, without blocking."""

import ipaddress
import os
import socket
import ssl
import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from . import frames
from .settings import NativeSettings

T = TypeVar("T")

_MAX_REPLY_LENGTH = 16 << 10


class Target(NamedTuple):
    host: str
    port: int
    uses_tls: bool
    incarnation: int = 0
    upgrade_request: bytes = b""
    """For an address that may be an HTTP proxy's, which must not receive a frame or its token."""


class Wait(NamedTuple):
    descriptor: int
    is_writing: bool


Steps = Generator[Wait | None, None, T]
"""Yields the socket to wait for, or None to wait for the next tick. Extra steps are harmless."""


def open_socket(target: Target, settings: NativeSettings, attempt: int) -> Steps[socket.socket]:
    """Raise OSError or one of `DECODING_ERRORS`. Each `attempt` takes the host's next address."""
    entries = yield from _resolve_host(target)
    family, *_, address = entries[attempt % len(entries)]
    connection = socket.socket(family, socket.SOCK_STREAM)
    try:
        yield from _connect_socket(connection, address)
        if target.uses_tls:
            connection = settings.ssl_context.wrap_socket(
                connection, server_hostname=target.host, do_handshake_on_connect=False
            )
            yield from _repeat_operation(connection, connection.do_handshake, False)
        if target.upgrade_request:
            response = yield from _exchange_bytes(
                connection, target.upgrade_request, lambda reply: b"\r\n\r\n" in reply
            )
            if not response.startswith(b"HTTP/1.1 101 "):
                raise ConnectionError("the server refused the upgrade")
        hello = frames.encode_hello(target.incarnation, settings.token)
        reply = yield from _exchange_bytes(connection, hello, _is_whole_frame)
        if reply[:2] != bytes([frames.MAGIC, frames.REPLY]):
            raise ConnectionError("the server refused HELLO")
        if not settings.store.is_bound_to_any(frames.decode_store_ids(reply[frames.HEADER.size :])):
            raise ConnectionError("the reader serves another store")
    except BaseException:
        connection.close()
        raise
    return connection


def _resolve_host(target: Target) -> Steps[list[Any]]:
    """A name takes a thread, because an advertised one may have no name server here."""
    entries: Future[list[Any]] = Future()

    def resolve_host() -> None:
        try:
            entries.set_result(socket.getaddrinfo(target.host, target.port, 0, socket.SOCK_STREAM))
        except (OSError, ValueError) as failure:
            entries.set_exception(failure)

    try:
        ipaddress.ip_address(target.host)
    except ValueError:
        threading.Thread(target=resolve_host, name="roost-resolver", daemon=True).start()
    else:
        resolve_host()
    while not entries.done():
        yield None
    return entries.result()


def _connect_socket(connection: socket.socket, address: Any) -> Steps[None]:
    connection.setblocking(False)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(BlockingIOError):
        connection.connect(address)
    while not (code := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
        with suppress(OSError):
            connection.getpeername()
            return
        yield Wait(connection.fileno(), True)
    raise OSError(code, os.strerror(code))


def _exchange_bytes(
    connection: socket.socket, request: bytes, is_complete: Callable[[bytes], bool]
) -> Steps[bytes]:
    unsent = bytearray(request)
    while unsent:
        count = yield from _repeat_operation(connection, lambda: connection.send(unsent), True)
        del unsent[:count]
    reply = b""
    while not is_complete(reply):
        received = yield from _repeat_operation(connection, lambda: connection.recv(16384), False)
        reply += received
        if not received or len(reply) > _MAX_REPLY_LENGTH:
            raise ConnectionError(f"no complete reply within {len(reply)} bytes")
    return reply


def _is_whole_frame(reply: bytes) -> bool:
    length = len(reply) - frames.HEADER.size
    return length >= 0 and length >= frames.HEADER.unpack_from(reply)[-1]


def _repeat_operation(
    connection: socket.socket, operation: Callable[[], T], is_writing: bool
) -> Steps[T]:
    while True:
        try:
            return operation()
        except BlockingIOError:
            wait = Wait(connection.fileno(), is_writing)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as failure:
            wait = Wait(connection.fileno(), isinstance(failure, ssl.SSLWantWriteError))
        yield wait
