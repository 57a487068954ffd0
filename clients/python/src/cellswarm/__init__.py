"""Client for cellswarm, with safe retries and fenced subscriptions."""

from .client import Client, Reply
from .errors import (
    AlreadyAppliedError,
    AuthorizationError,
    CellswarmError,
    HandlerError,
    InvalidReplyError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    ReplyExpiredError,
    SequenceError,
    UnavailableError,
)
from .history import History, HistorySample
from .message import Message, MessageId
from .query import QueriedCell, QueryResult
from .subscription import Event, Gap, PatternSubscription, Subscription, UnavailableCell

__all__ = [
    "AlreadyAppliedError",
    "AuthorizationError",
    "CellswarmError",
    "Client",
    "Event",
    "Gap",
    "HandlerError",
    "History",
    "HistorySample",
    "InvalidReplyError",
    "Message",
    "MessageId",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PatternSubscription",
    "QueriedCell",
    "QueryResult",
    "Reply",
    "ReplyExpiredError",
    "SequenceError",
    "Subscription",
    "UnavailableCell",
    "UnavailableError",
]
