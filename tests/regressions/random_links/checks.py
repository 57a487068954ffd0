"""Checks of what the clients saw. Times are from `time.monotonic`."""

import math
from collections import Counter
from dataclasses import dataclass, field

# The promised 5 s, and a margin for a loaded machine. A fault lasts until all events have arrived,
# or this time has passed.
MAX_DELAY_SECONDS = 12


@dataclass
class Event:
    """It has committed between `start_time` and `end_time`. Its payload is unique."""

    # A cell and an event name.
    stream: str
    payload: str
    is_command: bool
    start_time: float
    end_time: float


@dataclass
class Subscription:
    """It began between `start_time` and `end_time`, with its filter or its route."""

    name: str
    streams: list[str]
    start_time: float
    end_time: float
    deliveries: list[tuple[str, float]] = field(default_factory=list)

    def get_arrival_time(self, payload):
        return next((time for other, time in self.deliveries if other == payload), math.inf)


@dataclass
class Publish:
    """One QoS 2 publish, with the effects that it must have and has had."""

    payload: str
    expected_count: int
    actual_count: int


def list_missing_events(subscription, events):
    return [
        event
        for event in events
        if event.stream in subscription.streams
        and event.start_time > subscription.end_time
        and subscription.get_arrival_time(event.payload) == math.inf
    ]


def find_violations(events, subscriptions, publishes):
    """Yields the kind and the description of each violation."""
    by_payload = {event.payload: event for event in events}
    for subscription in subscriptions:
        payloads = [payload for payload, _ in subscription.deliveries]
        for event in list_missing_events(subscription, events):
            yield "loss", f"{subscription.name}: {event.payload}"
        for payload, count in Counter(payloads).items():
            event, text = by_payload.get(payload), f"{subscription.name}: {payload}"
            if not event or event.stream not in subscription.streams:
                yield "unknown event", text
            elif event.is_command and count > 1:
                yield "repeat", text
            elif event.is_command and event.end_time < subscription.start_time:
                yield "earlier command", text
            elif (
                event.start_time > subscription.end_time
                and subscription.get_arrival_time(payload) > event.end_time + MAX_DELAY_SECONDS
            ):
                yield "delay", text
        for stream in subscription.streams:
            known = (by_payload[payload] for payload in payloads if payload in by_payload)
            times = [
                event.start_time for event in known if event.stream == stream and event.is_command
            ]
            if times != sorted(times):
                yield "order", f"{subscription.name}: {stream}"
    for publish in publishes:
        if publish.actual_count != publish.expected_count:
            yield "publish", str(publish)
