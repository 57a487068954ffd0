"""Each check of `test_random_faults.py` rejects a history that breaks its promise."""

import pytest
from random_faults.checks import find_violations
from random_faults.history import Delivery, DropReport, Event, History, RelayHistory, SensorHistory

# The events of every history. Event N is committed at time N.
EVENT_FIELDS = {
    1: {"name": "pump", "lifetime_seconds": 20},
    2: {"name": "pump", "is_fallback": True},
    3: {"name": "dose", "is_command": True},
    4: {"name": "dose", "is_command": True, "lifetime_seconds": 1000},
    5: {"name": "dose", "is_command": True, "lifetime_seconds": 1},
    6: {"name": "valve", "is_command": True},
    7: {"name": "valve"},
    8: {"name": "dose", "is_command": True, "is_rejected": True},
}


def build_history(connections: dict[float, list[int]], qos: int = 2) -> History:
    """`connections` has the sequences that one relay receives, by the time of their connection."""
    events = {
        sequence: Event("bed", sequence=sequence, start_time=sequence, end_time=sequence, **fields)
        for sequence, fields in EVENT_FIELDS.items()
    }
    deliveries = [
        Delivery("bed", events[sequence].name, sequence, max(connect_time, sequence), connect_time)
        for connect_time, sequences in connections.items()
        for sequence in sequences
    ]
    return History(
        events=list(events.values()),
        relays=[RelayHistory("relay", qos, True, ["bed"], deliveries, max(connections))],
        sensors=[SensorHistory("sensor", 2, 2, [0, 1])],
        current_values={"bed": {"pump": [2], "dose": [], "valve": [7]}},
        check_time=100,
    )


@pytest.mark.parametrize(
    "qos, connections, expected",
    [
        (2, {0: [1, 2, 3, 4, 5, 6, 7]}, []),
        (2, {30: [2, 3, 4, 7], 40: [2, 7]}, []),
        (2, {0: [2, 3, 4, 7, 8]}, ["check_commitment"]),
        (2, {0: [2, 1, 2, 3, 4, 7]}, ["check_order"]),
        (2, {0: [1, 2], 10: [1, 2, 3, 4, 7]}, []),
        (2, {0: [2, 3, 4, 7, 6, 7]}, ["check_order"]),
        (1, {0: [2, 4, 7], 10: [3]}, ["check_order"]),
        (2, {0: [2, 3, 7, 4]}, ["check_command_order"]),
        (2, {0: [1, 2], 30: [1, 2, 3, 4, 7]}, ["check_expiry"]),
        (2, {10: [2, 3, 4, 5, 7]}, ["check_expiry"]),
        (2, {10: [2, 3, 4, 6, 7]}, ["check_cancellation"]),
        (2, {0: [2, 3, 4, 7], 10: [4]}, ["check_repeats"]),
        (1, {0: [2, 3, 4, 7], 10: [3, 4]}, []),
        (1, {0: [2, 3, 4, 4, 7]}, ["check_repeats"]),
        (1, {10: [2, 4, 7]}, ["check_losses"]),
        (2, {10: [2, 3, 7]}, ["check_losses"]),
        (0, {10: [2, 7]}, []),
        (0, {0: [2, 4, 7]}, ["check_losses"]),
        (2, {0: [1, 3, 4, 7]}, ["check_final_values"]),
        (2, {0: [2, 3, 4]}, ["check_final_values"]),
    ],
)
def test_checks_deliveries(qos, connections, expected):
    assert list(find_violations(build_history(connections, qos))) == expected


def test_rejects_an_expired_command_on_an_old_connection():
    history = build_history({0: [2, 3, 4, 5, 7]})
    history.relays[0].deliveries[-2].min_write_time = 6.01
    assert list(find_violations(history)) == ["check_expiry"]


@pytest.mark.parametrize(
    "report, deleted_sequence, expected",
    [
        (DropReport("relay", "site/bed/dose", "unconfirmed"), 0, []),
        (DropReport("other", "site/bed/dose", "unconfirmed"), 0, ["check_losses"]),
        (DropReport("relay", "site/bed/dose", "expired"), 0, ["check_losses"]),
        (DropReport("relay", "site/bed/dose", "event_gap"), 0, []),
        (DropReport("relay", "site/bed/dose", "event_gap", max_time=3.5), 0, []),
        (DropReport("relay", "site/bed/dose", "event_gap", max_time=2), 0, ["check_losses"]),
        (DropReport("relay", "site/bed/valve", "event_gap"), 0, ["check_losses"]),
        (DropReport("relay", "site/bed/#", "event_gap"), 3, []),
        (DropReport("relay", "site/bed/#", "event_gap"), 2, ["check_losses"]),
        (DropReport("relay", "site/other/#", "event_gap"), 3, ["check_losses"]),
        (DropReport("relay", "site/bed/#", "event_gap", max_time=2), 3, ["check_losses"]),
    ],
)
def test_accepts_a_loss_only_with_its_report(report, deleted_sequence, expected):
    history = build_history({10: [2, 4, 7]})
    history.drop_reports, history.deleted_sequences = [report], {"bed": deleted_sequence}
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    "max_times, expected",
    [([3.5, 5], []), ([5, 5], []), ([5], ["check_losses"]), ([3.5, 3.5], ["check_losses"])],
)
def test_requires_a_later_gap_report_for_each_lost_command(max_times, expected):
    history = build_history({10: [2, 7]})
    history.drop_reports = [
        DropReport("relay", "site/bed/dose", "event_gap", max_time=max_time)
        for max_time in max_times
    ]
    assert list(find_violations(history)) == expected


def test_rejects_relays_that_end_at_different_candidates():
    history = build_history({0: [1, 3, 4, 7]})
    history.current_values["bed"]["pump"] = [1, 2]
    assert not find_violations(history)
    history.relays += build_history({0: [2, 3, 4, 7]}).relays
    history.relays[1].client_id = "other"
    assert list(find_violations(history)) == ["check_final_values"]


def test_rejects_a_lost_session_and_a_disconnected_relay():
    history = History(relays=[RelayHistory("relay", 1, True, [])], lost_session_ids=["other"])
    assert len(find_violations(history)["check_sessions"]) == 2


@pytest.mark.parametrize(
    "completed_count, records", [(2, [0]), (2, [1, 0]), (2, [0, 1, 1]), (1, [0, 1])]
)
def test_rejects_wrong_effects_of_publishes(completed_count, records):
    history = History(sensors=[SensorHistory("sensor", 2, completed_count, records)])
    assert list(find_violations(history)) == ["check_publishes"]
