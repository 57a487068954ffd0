"""The errors of the API, as exception classes."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from .message import Message


class CellswarmError(Exception):
    """`code` is the API's error code, and `details` is the whole error body."""

    def __init__(self, code: str, text: str, details: Mapping[str, Any] | None = None) -> None:
        super().__init__(f"{code}: {text}")
        self.code = code
        self.text = text
        self.details = details or {}

    def __reduce__(self) -> tuple[Any, ...]:
        """`multiprocessing` pickles errors, and the default would pass `args` to `__init__`."""
        return type(self).__new__, (type(self), *self.args), self.__dict__


class AuthorizationError(CellswarmError):
    """The token is invalid, or its scope does not cover the request."""


class NotFoundError(CellswarmError):
    """The type, method or cell does not exist."""


class HandlerError(CellswarmError):
    """The handler failed or exceeded a limit. The cell's state is unchanged."""


class SequenceError(CellswarmError):
    """The cell refused the message ID. After `sequence_expired`, an earlier send may have run."""


class AlreadyAppliedError(CellswarmError):
    """The cell handled the message once. Its reply, or its handler error, is no longer stored."""


class ReplyExpiredError(AlreadyAppliedError):
    """The call took effect, and the cell did not give its deferred reply in time."""


class InvalidReplyError(CellswarmError, ValueError):
    """The message succeeded, but its reply is not JSON."""


class OverloadedError(CellswarmError):
    """Every attempt was refused for lack of capacity."""


class UnavailableError(CellswarmError):
    """No node produced an answer before the timeout."""


class OutcomeUnknownError(UnavailableError):
    """The message may have taken effect. Pass `message` to `Client.send_message` to find out.

    After `Client.deploy_type`, `message` is `None`.
    """

    def __init__(self, cause: CellswarmError, message: Message | None) -> None:
        super().__init__(cause.code, cause.text, cause.details)
        self.message: Message | Any = message and replace(message, has_unknown_outcome=True)


_CLASS_BY_CODE: dict[str, type[CellswarmError]] = {
    "unauthorized": AuthorizationError,
    "forbidden": AuthorizationError,
    "unknown_type": NotFoundError,
    "unknown_method": NotFoundError,
    "unknown_cell": NotFoundError,
    "not_found": NotFoundError,
    "handler_error": HandlerError,
    "handler_trapped": HandlerError,
    "state_too_large": HandlerError,
    "outbox_full": HandlerError,
    "sequence_reused": SequenceError,
    "sequence_expired": SequenceError,
    "too_many_senders": SequenceError,
    "already_applied": AlreadyAppliedError,
    "reply_expired": ReplyExpiredError,
    "overloaded": OverloadedError,
    "unavailable": UnavailableError,
}


def create_error(body: Mapping[str, Any]) -> CellswarmError:
    """Converts the JSON body of an error response."""
    return _CLASS_BY_CODE.get(body["error"], CellswarmError)(body["error"], body["message"], body)
