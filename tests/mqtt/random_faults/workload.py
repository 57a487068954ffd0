"""Random operations on one cell, and the model of its current values."""

import http.client
import json
import math
import random
import time
import urllib.error
import urllib.request
from typing import Any

from support import Swarm

from .history import Event, History

# `pump` has only values, `dose` only commands, and `valve` both.
EVENT_NAMES = ["pump", "dose", "valve"]
MAX_SHORT_LIFETIME_SECONDS = 3
RETRY_TIMEOUT_SECONDS = 120


class CellDriver:
    """The only caller of its cell. It retries each request, so it knows every outcome."""

    def __init__(
        self, swarm: Swarm, history: History, cell: str, seed: int, uses_fallbacks: bool
    ) -> None:
        self.swarm, self.history, self.cell = swarm, history, cell
        self.random, self.uses_fallbacks = random.Random(f"{seed} {cell}"), uses_fallbacks
        self.event_count = self.request_count = self.attempt_count = 0
        self.new_events: list[Event] = []
        # The last event of each name, and the event of the `stop` timer that follows `pump`.
        self.last_events: dict[str, Event] = {}
        self.timer_event: Event | None = None

    def run_operations(self, max_seconds: float) -> None:
        weights = {
            self.switch_pump: 3,
            self.start_timed_pump: 4,
            self.emit_commands: 6,
            self.close_valve: 2,
            self.emit_noise: 0.2,
            self.delete_cell: 0.5,
        }
        end_time = time.monotonic() + max_seconds * self.random.uniform(0.5, 1)
        while time.monotonic() < end_time:
            self.random.choices(list(weights), list(weights.values()))[0]()
            time.sleep(self.random.uniform(0, 0.6))

    def switch_pump(self) -> None:
        lifetime_seconds = self.random.choice([math.inf, self.draw_short_lifetime()])
        self.emit_events([self.create_event("pump", lifetime_seconds=lifetime_seconds)])

    def start_timed_pump(self) -> None:
        event = self.create_event("pump", lifetime_seconds=self.draw_short_lifetime())
        self.emit_events([event], timer_event=self.create_event("pump"))

    def close_valve(self) -> None:
        self.emit_events([self.create_event("valve")])

    def emit_commands(self) -> None:
        events = []
        for name in self.random.choices(["dose", "valve"], k=self.random.randint(1, 3)):
            seconds = self.random.choice([math.inf, math.inf, 86400, self.draw_short_lifetime()])
            events.append(self.create_event(name, is_command=True, lifetime_seconds=seconds))
        self.emit_events(events)

    def emit_noise(self) -> None:
        """Emits more events of another name than a cell stores."""
        for _ in range(2):
            self.send_request("POST", "/emit", {"events": [["noise", 0, {}]] * 150})

    def delete_cell(self) -> None:
        assert self.send_request("DELETE", "?force=true") in (200, 204, 404)
        self.history.deleted_sequences[self.cell] = self.event_count

    def draw_short_lifetime(self) -> float:
        return round(self.random.uniform(0.5, MAX_SHORT_LIFETIME_SECONDS), 3)

    def has_fallback(self, event: Event) -> bool:
        return self.uses_fallbacks and event.name == "pump" and not event.is_fallback

    def create_event(self, name: str, **fields: Any) -> Event:
        self.event_count += 1
        event = Event(self.cell, name, self.event_count, start_time=time.monotonic(), **fields)
        self.new_events.append(event)
        if self.has_fallback(event):
            self.create_event(name, is_fallback=True)
        return event

    def encode_event(self, event: Event) -> list[Any]:
        options: dict[str, Any] = {"retain": not event.is_command}
        if event.lifetime_seconds < math.inf:
            options["expiresInMs"] = round(event.lifetime_seconds * 1000)
        if self.has_fallback(event):
            options["fallback"] = event.sequence + 1
        return [event.name, event.sequence, options]

    def emit_events(self, events: list[Event], timer_event: Event | None = None) -> None:
        payload: dict[str, Any] = {"events": [self.encode_event(event) for event in events]}
        if timer_event:
            delay_ms = round(events[0].lifetime_seconds * 800)
            payload["timer"] = {"delayMs": delay_ms, "payload": [self.encode_event(timer_event)]}
        new_events, self.new_events = self.new_events, []
        self.history.events.extend(new_events)
        status = self.send_request("POST", "/emit", payload)
        assert status in (200, 204, 422), f"emit on {self.cell} returned status {status}"
        if status == 422:
            for event in new_events:
                event.is_rejected = True
            return
        for event in events:
            event.end_time, self.last_events[event.name] = time.monotonic(), event
            if event.name == "pump":
                self.timer_event = timer_event

    def send_request(self, method: str, suffix: str, payload: Any = None) -> int:
        """Retries with one message ID, through all nodes, and returns the final status."""
        self.request_count += 1
        headers = {
            "Authorization": f"Bearer {self.swarm.token}",
            "Cell-Sender": "driver",
            "Cell-Sequence": str(self.request_count),
        }
        body = json.dumps(payload).encode() if payload else None
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.attempt_count += 1
            node = self.swarm.nodes[self.attempt_count % len(self.swarm.nodes)]
            url = f"{node['url']}/v1/cells/controller/{self.cell}{suffix}"
            try:
                request = urllib.request.Request(url, body, headers, method=method)
                with urllib.request.urlopen(request, timeout=1) as response:
                    status = response.status
            except urllib.error.HTTPError as error:
                status = error.code
            except (OSError, http.client.HTTPException):
                status = None
            self.history.add_trace(f"{method} {url} {body!r:.200}: status {status}")
            if status not in (None, 429, 503):
                return status
            time.sleep(0.05)
        raise TimeoutError(f"{self.cell} has not answered for {RETRY_TIMEOUT_SECONDS} s")

    def predict_values(self, can_run_timers: bool) -> dict[str, list[int]]:
        """Returns the sequences that can be current once all timers and expiries are due."""
        values, deleted_sequence = {}, self.history.deleted_sequences.get(self.cell, 0)
        for name, event in self.last_events.items():
            is_deleted, candidates = event.sequence <= deleted_sequence, [event]
            if name == "pump" and self.timer_event:
                has_fired = can_run_timers and not is_deleted
                candidates = [self.timer_event] if has_fired else [event, self.timer_event]
            sequences = [self.predict_value(candidate, is_deleted) for candidate in candidates]
            values[name] = [] if None in sequences else sequences
        return values

    def predict_value(self, last_event: Event, is_deleted: bool) -> int | None:
        if is_deleted or last_event.is_command or last_event.lifetime_seconds < math.inf:
            return last_event.sequence + 1 if self.has_fallback(last_event) else None
        return last_event.sequence
