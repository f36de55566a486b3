"""The asyncio client."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

import httpx

from . import _queries, _segments
from ._base import FILE_BLOCK_LENGTH, BaseClient
from ._call import Call
from .errors import RoostError
from .results import Page

P = ParamSpec("P")
T = TypeVar("T")


def _bind_call(
    create: Callable[P, Call[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def execute_call(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._execute_call(create(*args, **kwargs))

    execute_call.__doc__ = create.__doc__
    return execute_call


def _bind_pager(
    create: Callable[P, _queries.Pager],
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[Page]]:
    async def iterate_pages(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncIterator[Page]:
        """Yield the members in ascending pages, which all read the same versions."""
        pager = create(*args, **kwargs)
        versions = self.last_seen.get_versions(pager.expression)
        while not pager.is_finished:
            yield await self._execute_call(pager.create_call(versions))

    return iterate_pages


async def _read_blocks(path: Path) -> AsyncIterator[bytes]:
    with path.open("rb") as file:
        while block := await asyncio.to_thread(file.read, FILE_BLOCK_LENGTH):
            yield block


class AsyncClient(BaseClient[httpx.AsyncClient]):
    """A client for one asyncio event loop, with the methods of `Client`."""

    _create_http = httpx.AsyncClient

    contains = _bind_call(_queries.contains)
    contains_each = _bind_call(_queries.contains_each)
    explain = _bind_call(_queries.explain)
    count = _bind_call(_queries.count)
    split = _bind_call(_queries.split)
    iterate_pages = _bind_pager(_queries.Pager)
    get_segment = _bind_call(_segments.get_segment)
    publish_ids = _bind_call(_segments.publish_ids)
    publish_file = _bind_call(_segments.publish_file)
    add_ids = _bind_call(_segments.add_ids)
    remove_ids = _bind_call(_segments.remove_ids)
    freeze_query = _bind_call(_segments.freeze_query)
    roll_back_segment = _bind_call(_segments.roll_back_segment)
    delete_segment = _bind_call(_segments.delete_segment)
    get_history = _bind_call(_segments.get_history)
    get_policy = _bind_call(_segments.get_policy)
    update_policy = _bind_call(_segments.update_policy)

    async def aclose(self) -> None:
        """Close the connections."""
        await self._http.aclose()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    async def _execute_call(self, call: Call[T]) -> T:
        exchange = self._begin_exchange(call)
        while True:
            content = _read_blocks(call.content) if isinstance(call.content, Path) else call.content
            try:
                response = await self._http.request(
                    **exchange.get_request_arguments(),
                    content=content,
                    timeout=self._get_timeout(call),
                )
                return exchange.parse_response(response)
            except (RoostError, httpx.RequestError) as failure:
                await asyncio.sleep(exchange.prepare_retry(failure))
