"""Filters and routes change while links are broken, and sensors resend what a handler has refused.

The seed fixes the random choices, but not the placement or the scheduling of the processes.
"""

import os

import pytest
from random_links.checks import Event, Publish, Subscription, find_violations
from random_links.scenario import Scenario

SEED = int(os.environ.get("CELLSWARM_TEST_SEED", "1"))


def test_link_faults_lose_repeat_and_delay_nothing(swarm, connect_raw):
    scenario = Scenario(swarm, connect_raw, SEED)
    scenario.run_rounds()
    violations = find_violations(scenario.events, scenario.subscriptions, scenario.publishes)
    assert not (lines := [": ".join(violation) for violation in violations]), "\n".join(
        [f"seed {SEED}", *lines]
    )
    assert all(subscription.deliveries for subscription in scenario.subscriptions)


@pytest.mark.parametrize(
    ("deliveries", "effect_count", "expected_kinds"),
    [
        ([("b", 4), ("c", 6)], 1, []),
        ([("b", 4)], 1, ["loss"]),
        ([("b", 4), ("b", 5), ("c", 6)], 1, ["repeat"]),
        ([("a", 3), ("b", 4), ("c", 6)], 1, ["earlier command"]),
        ([("c", 6), ("b", 7)], 1, ["order"]),
        ([("b", 4), ("c", 60)], 1, ["delay"]),
        ([("b", 4), ("c", 6), ("d", 7)], 1, ["unknown event"]),
        ([("b", 4), ("c", 6)], 0, ["publish"]),
        ([("b", 4), ("c", 6)], 2, ["publish"]),
    ],
)
def test_the_checker_finds_each_kind_of_violation(deliveries, effect_count, expected_kinds):
    times = {"a": 0, "b": 3, "c": 5}
    events = [Event("bed/dose", payload, True, time, time + 0.5) for payload, time in times.items()]
    subscription = Subscription("relay", ["bed/dose"], 1, 2, deliveries)
    violations = find_violations(events, [subscription], [Publish("1", 1, effect_count)])
    assert [kind for kind, _ in violations] == expected_kinds
