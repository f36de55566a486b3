"""State that a child process must not inherit through fork."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class ProcessLocal(Generic[T]):
    """One value per process, such as a connection pool or a lock. Thread-safe.

    A child keeps its parent's value referenced, so that no finalizer touches a shared socket.
    """

    def __init__(self, create_value: Callable[[], T]) -> None:
        self._create_value = create_value
        self._values_by_pid = {os.getpid(): create_value()}

    def get_value(self) -> T:
        pid = os.getpid()
        if pid not in self._values_by_pid:
            self._values_by_pid.setdefault(pid, self._create_value())
        return self._values_by_pid[pid]
