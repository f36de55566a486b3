"""The encodings of the native protocol, except the assignment's."""

import struct
from typing import Any, NamedTuple

from ..errors import ERROR_TYPES, RoostError

MAGIC = 0xB7
HEADER = struct.Struct("<BBHIII")
"""Magic, type, flags, request id, epoch or timeout and client, and payload length."""

REPLY, ERROR, HELLO, PING, CANCEL, MEMBER_LIST = range(6)
CONTAINS = 7

EXACT_VERSIONS_FLAG = 1
TAG_FLAGS = 4 | 16
MERGED_FLAG = 32
CHECK_CLASS = 1 << 8
BATCH_CLASS = 2 << 8

MAX_BATCH_SIZE = 10_000
MAX_PAYLOAD_LENGTH = 2 << 20
UNDECIDED = 2

DECODING_ERRORS = (struct.error, ValueError, IndexError)

_PROTOCOL_VERSION = 2
_ERROR_CODES = (
    *("invalid_argument", "unauthenticated", "segment_not_found", "version_not_found", "conflict"),
    *("version_expired", "guard_refused", "overloaded", "corrupt_data", "internal"),
    *("store_unavailable", "outcome_unknown", "reader_unavailable", "precondition_required"),
    "permission_denied",
)
_RETRYABLE_CODES = ("overloaded", "store_unavailable")


class Refusal(NamedTuple):
    """A failure that several calls may share. Each raises an exception of its own."""

    code: str
    message: str
    retry_after: float | None

    def create_error(self) -> RoostError:
        return ERROR_TYPES.get(self.code, RoostError)(*self)


class FieldReader:
    """Reads a payload. Its methods raise one of `DECODING_ERRORS`."""

    def __init__(self, payload: bytes) -> None:
        self._payload = payload
        self._offset = 0

    def has_fields(self) -> bool:
        return self._offset < len(self._payload)

    def read_fields(self, layout: str) -> tuple[Any, ...]:
        fields = struct.unpack_from("<" + layout, self._payload, self._offset)
        self._offset += struct.calcsize("<" + layout)
        return fields

    def read_integer(self, layout: str) -> int:
        return int(self.read_fields(layout)[0])

    def read_string(self) -> str:
        return str(self.read_fields(f"{self.read_integer('H')}s")[0], "utf-8")


def encode_hello(incarnation: int, token: str) -> bytes:
    payload = struct.pack("<HQ", _PROTOCOL_VERSION, incarnation) + token.encode()
    return HEADER.pack(MAGIC, HELLO, 0, 1, 0, len(payload)) + payload


def decode_store_ids(payload: bytes) -> list[str]:
    """Return both lists of the reply to HELLO. The first is a part of the second."""
    fields = FieldReader(payload)
    store_ids: list[str] = []
    while fields.has_fields():
        store_ids += (fields.read_string() for _ in range(fields.read_integer("H")))
    return store_ids


def decode_error(payload: bytes) -> tuple[Refusal | None, dict[str, int]]:
    """Return the refusal, or None for a code that only HTTP can name, and the tombstones."""
    fields = FieldReader(payload)
    code_index, retry_after_ms = fields.read_fields("BI")
    message = fields.read_string()
    tombstones = {}
    while fields.has_fields():
        name = fields.read_string()
        tombstones[name] = fields.read_integer("Q")
    if code_index >= len(_ERROR_CODES):
        return None, tombstones
    code = _ERROR_CODES[code_index]
    retry_after = retry_after_ms / 1000 if code in _RETRYABLE_CODES else None
    return Refusal(code, message, retry_after), tombstones
