"""The result of a query across cells."""

from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class QueriedCell:
    cell: str
    value: Any
    version: int
    is_omitted: bool = False
    """True if `value` is `None` because it has over 4 KiB, or is not UTF-8."""


@dataclass
class QueryResult:
    cells: list[QueriedCell] = field(default_factory=list)
    """In order of name."""
    unavailable_count: int = 0
    """The number of cells that did not answer, and so may or may not match."""
    is_complete: bool = True
    """False if a matching cell may be missing from `cells`."""
