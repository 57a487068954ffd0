"""Compares what the clients were told with the logs of the cells of ledger.js."""

from collections import Counter
from dataclasses import dataclass

# A send's mode, and the outcomes that it may have. A full outbox can refuse that of a timer.
ALLOWED_OUTCOMES = {
    "plain": {"reply", "outbox_full"},
    "expiring": {"reply", "expired", "outbox_full"},
    "failing": {"handler_error", "outbox_full"},
}


@dataclass
class Call:
    """`is_applied` is `None` without an answer. `deadline_ms` is the Unix time of its expiry."""

    cell: str
    is_applied: bool | None = None
    deadline_ms: float = float("inf")


def select_entries(log, kind):
    return [entry[1:] for entry in log if entry[0] == kind]


def list_call_violations(cell, log, calls):
    runs = select_entries(log, "call")
    counts = Counter(call_id for call_id, _ in runs)
    for call_id, call in calls.items():
        allowed_counts = {True: [1], False: [0], None: [0, 1]}[call.is_applied]
        if call.cell == cell and counts[call_id] not in allowed_counts:
            yield f"call count: {call_id}, {call}, ran {counts[call_id]} times"
    for call_id, time_ms in runs:
        if time_ms > calls[call_id].deadline_ms:
            yield f"late call: {call_id}, {calls[call_id]}, ran at {time_ms}"
    if (firings := Counter(call_id for (call_id,) in select_entries(log, "timer"))) != counts:
        yield f"timer count: {cell} lacks {counts - firings}, and repeated {firings - counts}"


def list_send_violations(cell, logs):
    sends = {index: entry[1:] for index, entry in enumerate(logs[cell]) if entry[0] == "send"}
    outcomes = select_entries(logs[cell], "outcome")
    if (send_ids := sorted(send_id for send_id, _ in outcomes)) != list(sends):
        yield f"callback count: {cell} has {len(send_ids)} for {len(sends)} sends"
    for send_id, outcome in outcomes:
        if outcome not in ALLOWED_OUTCOMES[sends[send_id][1]]:
            yield f"outcome: send {send_id} of {cell}, {sends[send_id]}, ended with {outcome}"
    replied_ids = sorted({send_id for send_id, outcome in outcomes if outcome == "reply"})
    for destination, log in logs.items():
        receipts = [send_id for source, send_id in select_entries(log, "receipt") if source == cell]
        expected = [send_id for send_id in replied_ids if sends[send_id][0] == destination]
        if receipts != expected:
            yield f"receipts: {destination} has {receipts} from {cell}, expected {expected}"


def list_violations(logs, calls):
    return [
        violation
        for cell, log in logs.items()
        for violation in [
            *list_call_violations(cell, log, calls),
            *list_send_violations(cell, logs),
        ]
    ]
