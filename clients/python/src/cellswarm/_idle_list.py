"""Holds resources between uses, without sharing them with a forked process."""

import os
from typing import Generic, TypeVar

T = TypeVar("T")


class IdleList(Generic[T]):
    """A thread-safe stack that is empty after a fork.

    Two processes would read each other's responses from one connection. With one sender, the cell
    would take the message of one for a retry of the other's, and not apply it.
    """

    def __init__(self) -> None:
        self._items_by_process: dict[int, list[T]] = {}

    def put_item(self, item: T) -> None:
        self._items_by_process.setdefault(os.getpid(), []).append(item)

    def take_item(self) -> T | None:
        try:
            return self._items_by_process[os.getpid()].pop()
        except LookupError:
            return None
