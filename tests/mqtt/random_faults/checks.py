"""Checks of a `History`. Each yields a description of every violation that it finds."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import Delivery, Event, History, RelayHistory


def join_deliveries(history: History) -> Iterator[tuple[RelayHistory, Delivery, Event]]:
    events = {(event.cell, event.name, event.sequence): event for event in history.events}
    for relay in history.relays:
        for delivery in relay.deliveries:
            if event := events.get((delivery.cell, delivery.name, delivery.sequence)):
                yield relay, delivery, event


def find_cancellations(history: History) -> dict[tuple[str, int], Event]:
    """Maps the cell and sequence of each command to the next value on its topic."""
    next_values, cancellations = {}, {}
    for event in sorted(history.events, key=lambda event: -event.sequence):
        if event.is_rejected:
            continue
        if not event.is_command:
            next_values[event.cell, event.name] = event
        elif value := next_values.get((event.cell, event.name)):
            cancellations[event.cell, event.sequence] = value
    return cancellations


def check_commitment(history: History) -> Iterator[str]:
    committed = {
        (event.cell, event.name, event.sequence)
        for event in history.events
        if not event.is_rejected
    }
    for relay in history.relays:
        for delivery in relay.deliveries:
            key = (delivery.cell, delivery.name, delivery.sequence)
            if key not in committed or delivery.cell not in relay.cells:
                yield f"{relay.client_id}: {delivery} is no committed event of its cells"


def check_order(history: History) -> Iterator[str]:
    newest, seen = {}, set()
    for relay, delivery, event in join_deliveries(history):
        topic = (relay.client_id, event.cell, event.name)
        newest_event, newest_delivery = newest.get(topic, (event, delivery))
        is_repeat = (topic, event.sequence) in seen
        seen.add((topic, event.sequence))
        if event.sequence > newest_event.sequence or topic not in newest:
            newest[topic] = (event, delivery)
        if event.sequence >= newest_event.sequence:
            continue
        if delivery.connect_time > newest_delivery.connect_time:
            # QoS 1 resends every unacknowledged command.
            if relay.qos == 1 and is_repeat and event.is_command and newest_event.is_command:
                continue
            # A node that is cut off sends a fallback early, while the event is still current.
            is_own_fallback = (
                newest_event.is_fallback and newest_event.sequence == event.sequence + 1
            )
            if is_own_fallback and event.lifetime_seconds < math.inf:
                continue
        yield f"{relay.client_id}: {delivery} follows the newer {newest_delivery}"


def check_command_order(history: History) -> Iterator[str]:
    """On one connection, no command follows a later event of its cell, whatever their topics."""
    newest = {}
    for relay, delivery, event in join_deliveries(history):
        key = (relay.client_id, event.cell, delivery.connect_time)
        other = newest.setdefault(key, delivery)
        if event.sequence > other.sequence:
            newest[key] = delivery
        elif event.is_command and event.sequence < other.sequence and event.name != other.name:
            yield f"{relay.client_id}: {delivery} follows the newer {other}"


def check_expiry(history: History) -> Iterator[str]:
    for relay, delivery, event in join_deliveries(history):
        if delivery.min_write_time > event.end_time + event.lifetime_seconds:
            yield f"{relay.client_id}: {delivery} follows the expiry of {event}"


def check_cancellation(history: History) -> Iterator[str]:
    cancellations = find_cancellations(history)
    for relay, delivery, event in join_deliveries(history):
        value = cancellations.get((event.cell, event.sequence))
        if value and value.end_time < delivery.connect_time:
            yield f"{relay.client_id}: {delivery} was cancelled by {value}"


def check_repeats(history: History) -> Iterator[str]:
    """Only QoS 1 may repeat a command, and only on a new connection."""
    counts = Counter(
        (relay.client_id, event.cell, event.sequence, relay.qos == 1 and delivery.connect_time)
        for relay, delivery, event in join_deliveries(history)
        if event.is_command
    )
    for (client_id, cell, sequence, _), count in counts.items():
        if count > 1:
            yield f"{client_id}: command {sequence} of {cell} arrived {count} times"


def check_losses(history: History) -> Iterator[str]:
    cancellations = find_cancellations(history)
    commands = [
        event
        for event in history.events
        if event.is_command
        and not event.is_rejected
        and (event.cell, event.sequence) not in cancellations
        and not can_have_expired(history, event)
    ]
    for relay in history.relays:
        received = {(delivery.cell, delivery.sequence) for delivery in relay.deliveries}
        has_queue = relay.is_persistent and relay.qos > 0
        losses = defaultdict(list)
        for event in commands:
            is_due = has_queue or event.start_time > relay.subscribe_time
            is_missing = event.cell in relay.cells and (event.cell, event.sequence) not in received
            if is_due and is_missing and not is_reported_gap(history, relay, event):
                losses[event.cell].append(event)
        for cell, events in losses.items():
            unconfirmed_count = sum(
                report.max_count
                for report in history.drop_reports
                if (report.client_id, report.reason) == (relay.client_id, "unconfirmed")
                and cell in report.topic.split("/")
            )
            if len(events) > unconfirmed_count + count_passed_commands(history, relay, events):
                yield f"{relay.client_id}: lost without a report: {events}"


def count_passed_commands(history: History, relay: RelayHistory, commands: list[Event]) -> int:
    """Counts the `commands` of one cell whose cancellation is reported on their own topic."""
    gap_reports = [
        report
        for report in history.drop_reports
        if (report.client_id, report.reason) == (relay.client_id, "event_gap")
        and commands[0].cell in report.topic.split("/")
    ]
    passed_counts = Counter()
    # Newest first, because a report that follows a command also follows all older ones.
    for command in sorted(commands, key=lambda command: -command.start_time):
        reported_count = sum(
            report.max_count
            for report in gap_reports
            if report.topic.split("/")[-1] == command.name and report.max_time > command.start_time
        )
        if reported_count > passed_counts[command.name]:
            passed_counts[command.name] += 1
    return passed_counts.total()


def can_have_expired(history: History, event: Event) -> bool:
    """An outage of the whole site can have an unknown length, which ends every lifetime."""
    if event.lifetime_seconds < math.inf and event.start_time < history.last_outage_end_time:
        return True
    return event.start_time + event.lifetime_seconds < history.check_time


def is_reported_gap(history: History, relay: RelayHistory, event: Event) -> bool:
    """The workload never fills a name's buffer, so only a deletion may remove a command."""
    return event.sequence <= history.deleted_sequences.get(event.cell, 0) and any(
        (report.client_id, report.reason) == (relay.client_id, "event_gap")
        and event.cell in report.topic.split("/")
        and report.max_time > event.start_time
        for report in history.drop_reports
    )


def check_final_values(history: History) -> Iterator[str]:
    final_sequences = defaultdict(dict)
    for relay in history.relays:
        for delivery in relay.deliveries:
            final_sequences[delivery.cell, delivery.name][relay.client_id] = delivery.sequence
    for cell, values in history.current_values.items():
        for name, candidates in values.items():
            sequences = final_sequences[cell, name]
            # A candidate that one relay has received excludes the older ones for all relays.
            received = set(candidates) & set(sequences.values())
            expected = [max(received)] if received else candidates
            for relay in history.relays:
                actual = sequences.get(relay.client_id)
                if expected and cell in relay.cells and actual not in expected:
                    yield f"{relay.client_id}: {cell}/{name} ends at {actual}, expected {expected}"


def check_sessions(history: History) -> Iterator[str]:
    for client_id in history.lost_session_ids:
        yield f"{client_id}: CONNACK reports no session"
    for relay in history.relays:
        if relay.subscribe_time == math.inf:
            yield f"{relay.client_id}: is not connected and subscribed"


def check_publishes(history: History) -> Iterator[str]:
    for sensor in history.sensors:
        is_complete = sensor.completed_count == sensor.sent_count
        if not is_complete or sensor.records != list(range(sensor.sent_count)):
            yield f"publishes did not complete and take effect once and in order: {sensor}"


CHECKS = [
    check_commitment,
    check_order,
    check_command_order,
    check_expiry,
    check_cancellation,
    check_repeats,
    check_losses,
    check_final_values,
    check_sessions,
    check_publishes,
]


def find_violations(history: History) -> dict[str, list[str]]:
    """Returns the violations by the name of their check."""
    return {check.__name__: violations for check in CHECKS if (violations := list(check(history)))}
