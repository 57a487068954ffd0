"""The samples that a cell has recorded."""

from dataclasses import dataclass


@dataclass(frozen=True)
class HistorySample:
    """The summary of the samples of one interval."""

    time_ms: int
    """The start of the interval, in Unix milliseconds."""
    minimum: float
    mean: float
    maximum: float
    count: int
    is_time_verified: bool
    """False if `time_ms` may be wrong."""


@dataclass(frozen=True)
class History:
    interval_ms: int
    samples: list[HistorySample]
    """The oldest first. An interval without a sample is omitted."""
