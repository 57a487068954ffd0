"""Messages and the IDs that make their retries safe."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class MessageId:
    """A cell applies each pair of `sender` and `sequence` at most once."""

    sender: str
    sequence: int
    since: int | None = None
    """For a short-lived sender: a version of the cell seen before the first attempt."""
    retry_window: int | None = None
    """Declares that no sequence below `sequence - retry_window` will be retried."""

    def to_headers(self) -> dict[str, str]:
        headers = {
            "Cell-Sender": self.sender,
            "Cell-Sequence": self.sequence,
            "Cell-Since": self.since,
            "Cell-Retry-Window": self.retry_window,
        }
        return {name: str(value) for name, value in headers.items() if value is not None}


@dataclass(frozen=True)
class Message:
    """A call of `method` on `cell`, which has the form `TYPE/NAME`."""

    cell: str
    method: str
    payload: bytes
    id: MessageId
    has_unknown_outcome: bool = field(default=False, compare=False)
    """True if an earlier send may have taken effect. Set in an `OutcomeUnknownError`."""
