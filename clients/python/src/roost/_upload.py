"""The body of a load. It is sent in blocks, because httpx copies a large chunk twice."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterator
from typing import BinaryIO

_BLOCK_LENGTH = 1 << 20


class FileChangedError(ValueError):
    """The file was modified. The attempt's body is incomplete, so it cannot commit."""


class MemoryUpload:
    """A body that is already in memory."""

    def __init__(self, content: bytes) -> None:
        self._content = content
        self.length = len(content)

    def read_blocks(self) -> Iterator[bytes]:
        for offset in range(0, self.length, _BLOCK_LENGTH):
            yield self._content[offset : offset + _BLOCK_LENGTH]

    async def read_blocks_async(self) -> AsyncIterator[bytes]:
        for block in self.read_blocks():
            yield block


class FileUpload:
    """An open file, which gives every attempt the same bytes even if its path is replaced."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._status = os.fstat(file.fileno())
        self.length = self._status.st_size

    def read_blocks(self) -> Iterator[bytes]:
        for offset in range(0, self.length, _BLOCK_LENGTH):
            yield self._read_block(offset)

    async def read_blocks_async(self) -> AsyncIterator[bytes]:
        for offset in range(0, self.length, _BLOCK_LENGTH):
            yield await asyncio.to_thread(self._read_block, offset)

    def _read_block(self, offset: int) -> bytes:
        self._file.seek(offset)
        block = self._file.read(_BLOCK_LENGTH)
        status = os.fstat(self._file.fileno())
        if (status.st_size, status.st_mtime_ns) != (self.length, self._status.st_mtime_ns):
            raise FileChangedError(f"{self._file.name} was modified during the load")
        return block


Upload = MemoryUpload | FileUpload
