"""Loopback readers of the native protocol and of HTTP checks. Odd ids are members."""

import json
import socket
import ssl
import struct
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from io import BufferedReader

HEADER = struct.Struct("<BBHIII")
RANGE_SHIFT = 24
OVERLOADED, STORE_UNAVAILABLE, SEGMENT_NOT_FOUND = 7, 10, 2


def encode_string(text: str) -> bytes:
    return struct.pack("<H", len(text.encode())) + text.encode()


@dataclass
class Frame:
    """A CONTAINS request of one segment."""

    connection: socket.socket
    flags: int
    request_id: int
    timeout_ms: int
    expression: str
    version: int
    tag: int
    ids: list[int]

    def send_frame(self, type: int, payload: bytes, index: int | None = None) -> None:
        request_id = self.request_id if index is None else self.request_id + 1 + index
        self.connection.sendall(HEADER.pack(0xB7, type, 0, request_id, 1, len(payload)) + payload)

    def send_answers(
        self,
        members: Sequence[int] | None = None,
        version: int = 1,
        tag: int | None = None,
        index: int | None = None,
    ) -> None:
        members = [id % 2 for id in self.ids] if members is None else members
        versions = struct.pack("<HQbQ", 0x8001, version, 0, tag or version)
        self.send_frame(0, versions + bytes(members), index)

    def send_error(self, code: int, retry_after_ms: int = 0, index: int | None = None) -> None:
        self.send_frame(1, struct.pack("<BI", code, retry_after_ms) + encode_string("no"), index)


class FakeReader:
    def __init__(self, fleet: list["FakeReader"], tls: ssl.SSLContext | None = None) -> None:
        """Join `fleet`, whose members take turns to hold 2**RANGE_SHIFT ids of segment `a`."""
        self.handle_check: Callable[[Frame], None] = Frame.send_answers
        self.accepts_upgrade = True
        self.store_id = "1-url"
        self.is_paused = False
        self.frames: list[Frame] = []
        self.cancelled_ids: list[int] = []
        self.hello_payloads: list[bytes] = []
        self.request_lines: list[bytes] = []
        self._fleet = fleet
        self._tls = tls
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.connections: list[socket.socket] = []
        self.advertised_address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.url = f"{'https' if tls else 'http'}://{self.advertised_address}"
        fleet.append(self)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    @property
    def http_check_count(self) -> int:
        return sum(line.startswith(b"POST") for line in self.request_lines)

    def send_unsolicited_reply(self) -> None:
        """As a resumed reader does, to the requests that its client has given up."""
        for connection in self.connections:
            with suppress(OSError):
                connection.sendall(HEADER.pack(0xB7, 0, 0, 1, 1, 0))

    def close(self) -> None:
        for connection in [self._listener, *self.connections]:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                connection = self._listener.accept()[0]
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self._serve_connection, args=[connection], daemon=True
                ).start()

    def _serve_connection(self, connection: socket.socket) -> None:
        with suppress(OSError, struct.error):
            if self._tls:
                connection = self._tls.wrap_socket(connection, server_side=True)
            self.connections.append(connection)
            with connection, connection.makefile("rb") as stream:
                while first := stream.peek(1)[:1]:
                    serve = self._serve_frame if first == b"\xb7" else self._serve_http
                    serve(connection, stream)

    def _serve_http(self, connection: socket.socket, stream: BufferedReader) -> None:
        self.request_lines.append(stream.readline())
        headers = {}
        while line := stream.readline().strip():
            name, _, value = line.partition(b": ")
            headers[name.lower()] = value
        content = stream.read(int(headers.get(b"content-length", 0)))
        if b"upgrade" in headers and self.accepts_upgrade:
            return connection.sendall(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")
        members = [id % 2 == 1 for id in json.loads(content or '{"ids": []}')["ids"]]
        tags = {"a": f"{1:016x}"}
        body = json.dumps({"members": members, "versions": {"a": 1}, "version_tags": tags})
        head = f"HTTP/1.1 200 OK\r\nRoost-Store-Id: 1-url\r\nContent-Length: {len(body)}\r\n\r\n"
        connection.sendall((head + body).encode())

    def _serve_frame(self, connection: socket.socket, stream: BufferedReader) -> None:
        _, type, flags, request_id, context, length = HEADER.unpack(stream.read(HEADER.size))
        payload = stream.read(length)
        frame = Frame(connection, flags, request_id, context & 0xFFFF, "", 0, 0, [])
        if self.is_paused:
            return
        if type == 2:
            self.hello_payloads.append(payload)
            frame.send_frame(0, b"\0\0\1\0" + encode_string(self.store_id))
        elif type == 3:
            frame.send_frame(0, b"")
        elif type == 4:
            self.cancelled_ids.append(request_id)
        elif type == 5:
            frame.send_frame(0, self._encode_assignment())
        else:
            text_length = int.from_bytes(payload[:2], "little")
            layout = f"<H{text_length}sHQQ{(length - text_length - 20) // 4}I"
            _, text, _, frame.version, frame.tag, *frame.ids = struct.unpack(layout, payload)
            frame.expression = text.decode()
            self.frames.append(frame)
            self.handle_check(frame)

    def _encode_assignment(self) -> bytes:
        count = len(self._fleet)
        payload = struct.pack("<HIfQBH", 0xFFFF, 1, 0, 9, 1, count)
        for index, reader in enumerate(self._fleet):
            payload += encode_string(f"r{index}") + encode_string(reader.advertised_address)
            payload += struct.pack("<Q", 100 + index) + encode_string("")
        payload += struct.pack(f"<BBHH{count}H", 0, RANGE_SHIFT, count, 1, *range(count))
        return payload + b"\1\0" + encode_string("a") + struct.pack("<?HQBH", True, 1, 9, 0, 0)
