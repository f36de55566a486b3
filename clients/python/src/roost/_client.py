"""The blocking client."""

import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

import httpx

from . import _queries, _segments
from ._base import FILE_BLOCK_LENGTH, BaseClient
from ._call import Call
from .errors import RoostError
from .results import Page

P = ParamSpec("P")
T = TypeVar("T")


def _bind_call(create: Callable[P, Call[T]]) -> Callable[Concatenate["Client", P], T]:
    def execute_call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._execute_call(create(*args, **kwargs))

    execute_call.__doc__ = create.__doc__
    return execute_call


def _bind_pager(
    create: Callable[P, _queries.Pager],
) -> Callable[Concatenate["Client", P], Iterator[Page]]:
    def iterate_pages(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[Page]:
        """Yield the members in ascending pages, which all read the same versions."""
        pager = create(*args, **kwargs)
        versions = self.last_seen.get_versions(pager.expression)
        while not pager.is_finished:
            yield self._execute_call(pager.create_call(versions))

    return iterate_pages


def _read_blocks(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        while block := file.read(FILE_BLOCK_LENGTH):
            yield block


class Client(BaseClient[httpx.Client]):
    """A blocking, thread-safe client. Close it, or use it in a `with` statement."""

    _create_http = httpx.Client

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

    def close(self) -> None:
        """Close the connections."""
        self._http.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _execute_call(self, call: Call[T]) -> T:
        exchange = self._begin_exchange(call)
        while True:
            content = _read_blocks(call.content) if isinstance(call.content, Path) else call.content
            try:
                response = self._http.request(
                    **exchange.get_request_arguments(),
                    content=content,
                    timeout=self._get_timeout(call),
                )
                return exchange.parse_response(response)
            except (RoostError, httpx.RequestError) as failure:
                time.sleep(exchange.prepare_retry(failure))
