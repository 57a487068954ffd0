"""Holds resources between uses, without sharing them with a forked process."""

import os
import sys
from typing import Generic, TypeVar

T = TypeVar("T")

# A process can get the ID of an ancestor that has exited, but never its fork depth.
_fork_depth = 0


def _increment_fork_depth() -> None:
    global _fork_depth
    _fork_depth += 1


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_increment_fork_depth)


class IdleList(Generic[T]):
    """A thread-safe stack that is empty after a fork.

    Two processes would read each other's responses from one connection. With one sender, the cell
    would take the message of one for a retry of the other's, and not apply it.
    """

    def __init__(self) -> None:
        self._items_by_process: dict[tuple[int, int], list[T]] = {}

    def put_item(self, item: T) -> None:
        self._items_by_process.setdefault((os.getpid(), _fork_depth), []).append(item)

    def take_item(self) -> T | None:
        try:
            return self._items_by_process[os.getpid(), _fork_depth].pop()
        except LookupError:
            return None
