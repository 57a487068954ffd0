"""The record of what the clients sent and received. Times are from `time.monotonic`."""

import math
import time
from dataclasses import dataclass, field


@dataclass
class Event:
    """An event whose payload is `sequence`, which rises in the order of its cell's events."""

    cell: str
    name: str
    sequence: int
    is_command: bool = False
    lifetime_seconds: float = math.inf
    # The run that emits the event lies between these two times.
    start_time: float = 0
    end_time: float = math.inf
    is_rejected: bool = False
    is_fallback: bool = False


@dataclass
class Delivery:
    """A message on which a relay has acted."""

    cell: str
    name: str
    sequence: int
    # The node has written the PUBLISH, or at QoS 2 the PUBREL, no earlier than this.
    min_write_time: float
    connect_time: float


@dataclass
class RelayHistory:
    client_id: str
    qos: int
    is_persistent: bool
    cells: list[str]
    deliveries: list[Delivery] = field(default_factory=list)
    # Since when the current connection has its filters. Infinite while there is no connection.
    subscribe_time: float = math.inf


@dataclass
class SensorHistory:
    """A sensor publishes 0, 1, 2 and so on. `records` are the values that took effect."""

    client_id: str
    sent_count: int = 0
    completed_count: int = 0
    records: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class DropReport:
    """At most `max_count` drops, of which the last was not after `max_time`."""

    client_id: str
    topic: str
    reason: str
    max_count: int = 1
    max_time: float = math.inf


@dataclass
class History:
    events: list[Event] = field(default_factory=list)
    relays: list[RelayHistory] = field(default_factory=list)
    sensors: list[SensorHistory] = field(default_factory=list)
    # By cell and event name, the sequences that can be current. Empty if there may be no value.
    current_values: dict[str, dict[str, list[int]]] = field(default_factory=dict)
    # By cell, the highest sequence that its last deletion has cleared.
    deleted_sequences: dict[str, int] = field(default_factory=dict)
    last_outage_end_time: float = -math.inf
    check_time: float = 0
    drop_reports: list[DropReport] = field(default_factory=list)
    lost_session_ids: list[str] = field(default_factory=list)
    # Every request, packet and fault, for the diagnosis of a violation.
    trace: list[str] = field(default_factory=list)

    def add_trace(self, text: str) -> None:
        self.trace.append(f"{time.monotonic():.3f} {text}")
