"""examples/room loses a power strip, and its pages, history and audit log match what was sent."""

import collections
import copy
import importlib.util
import math
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
from dev_cluster import BINARY
from support import wait_until

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples/room"
BEDS = [f"{number:02}" for number in range(12)]
# These have no sensor, so only the operator doses them.
MANUAL_DOSERS = [f"doser/manual-{index}" for index in range(4)]
READING_COUNT = 60
READING_INTERVAL_SECONDS = 0.25
# The doses cross the limit of the tank's page, which is 500 ml.
TANK_MILLILITERS = 520
MAX_PH, ALARM_PH = 6.5, 7.5
# The devices of this bed are replaced before the reading with this index.
REPAIRED_BED, REPAIR_INDEX = "07", 2 * READING_COUNT // 3

specification = importlib.util.spec_from_file_location("room", EXAMPLE_DIRECTORY / "simulation.py")
specification.loader.exec_module(simulation := importlib.util.module_from_spec(specification))


def list_expected_pages(record):
    pages = [
        (f"bed/{bed}", f"pH {ph:g}")
        for bed, readings in record.readings.items()
        for previous_ph, ph in zip([0, *readings], readings, strict=False)
        if previous_ph <= ALARM_PH < ph
    ]
    return pages + [("tank/acid", "the tank is low")] * (record.tank_level < 500)


def check_pages(record):
    pages_by_key = collections.defaultdict(set)
    for key, body in record.posts:
        pages_by_key[key].add((body["source"], body["summary"]))
    if any(len(pages) > 1 for pages in pages_by_key.values()):
        yield "one idempotency key has two pages"
    received = collections.Counter(page for pages in pages_by_key.values() for page in pages)
    expected = collections.Counter(list_expected_pages(record))
    yield from (f"missing page {page}" for page in expected - received)
    yield from (f"excess page {page}" for page in received - expected)


def check_history(record):
    for bed, readings in record.readings.items():
        samples = record.histories[bed]
        summary = (
            sum(sample["count"] for sample in samples),
            min((sample["minimum"] for sample in samples), default=None),
            max((sample["maximum"] for sample in samples), default=None),
        )
        total = sum(sample["mean"] * sample["count"] for sample in samples)
        if summary != (len(readings), min(readings), max(readings)):
            yield f"wrong history of {bed}: {summary}"
        elif not math.isclose(total, sum(readings)):
            yield f"wrong mean of {bed}"
    expected = {f"bed/{bed}": it[-1] for bed, it in record.readings.items() if it[-1] > MAX_PH}
    if record.high_beds != expected:
        yield f"wrong query result {record.high_beds}"


def check_causes(record):
    """Each dose leads back to one call of the operator, or to one high reading of its bed."""
    events = {(event["cell"], event["token"]): event for event in record.events}.values()
    doses = [event for event in events if event["event"] == "dose"]
    calls = {(cell, reply["causeId"]): (amount, reply) for cell, amount, reply in record.calls}
    entries = {(it["target"], it["cause_id"]) for it in record.entries if it["details"] == "dose"}
    yield from (f"missing audit entry {call}" for call in calls.keys() - entries)
    yield from (f"excess audit entry {entry}" for entry in entries - calls.keys())
    expected = [(*call, amount, "maria") for call, (amount, it) in calls.items() if it["isStarted"]]
    high_readings = {
        (event["cell"].replace("bed/", "doser/"), event["cause_id"], 5, "sensors")
        for event in events
        if event["event"] == "reading" and event["payload"]["ph"] > MAX_PH
    }
    actual = collections.Counter(
        (it["cell"], it["cause_id"], it["payload"]["milliliters"], it["payload"]["caller"])
        for it in doses
    )
    yield from (f"missing dose {dose}" for dose in expected if dose not in actual)
    explained = collections.Counter([*expected, *high_readings])
    yield from (f"unexplained dose {dose}" for dose in actual - explained)
    dosed_milliliters = sum(dose["payload"]["milliliters"] for dose in doses)
    if record.tank_level != TANK_MILLILITERS - dosed_milliliters:
        yield f"wrong tank level {record.tank_level} after {dosed_milliliters} ml"


def check_devices(record):
    if record.panel_levels != {bed: readings[-1] for bed, readings in record.readings.items()}:
        yield f"wrong panel {record.panel_levels}"
    cause_ids = {event["cause_id"] for event in record.events if event["event"] == "reading"}
    if len(cause_ids) != len(BEDS) * READING_COUNT:
        yield f"wrong count of the readings' cause IDs: {len(cause_ids)}"
    if record.session_present_flags[:1] != [False]:
        yield f"wrong session of the new pump: {record.session_present_flags}"
    actions = {
        (it["action"], it["target"]) for it in record.repair_entries if it["outcome"] == "ok"
    }
    expected = {
        ("client reset-sequence", f"bed/{REPAIRED_BED}"),
        ("client delete", f"pump-{REPAIRED_BED}"),
    }
    if actions != expected:
        yield f"wrong audit entries of the repair: {actions}"


def list_violations(record):
    checks = [check_pages, check_history, check_causes, check_devices]
    return [violation for check_record in checks for violation in check_record(record)]


CORRUPTIONS = {
    "missing page": lambda it: setattr(it, "posts", [p for p in it.posts if p != it.posts[0]]),
    "excess page": lambda it: it.posts.append(("new key", it.posts[0][1])),
    "one idempotency key": lambda it: it.posts.append(
        (it.posts[0][0], {"source": 1, "summary": 1})
    ),
    "wrong history": lambda it: it.histories["03"][0].update(count=1000),
    "wrong mean": lambda it: it.histories["03"][0].update(mean=0),
    "wrong query": lambda it: it.high_beds.update({"bed/03": 0}),
    "missing audit entry": lambda it: it.entries.clear(),
    "excess audit entry": lambda it: it.calls.pop(),
    "missing dose": lambda it: it.calls.append(("doser/03", 1, {"causeId": 1, "isStarted": True})),
    "unexplained dose": lambda it: it.events.append(
        {**next(event for event in it.events if event["event"] == "dose"), "token": "repeated"}
    ),
    "wrong tank level": lambda it: setattr(it, "tank_level", it.tank_level - 1),
    "wrong panel": lambda it: it.panel_levels.update({"03": 0}),
    "wrong count of the readings": lambda it: [event.update(cause_id=1) for event in it.events],
    "wrong session": lambda it: it.session_present_flags.insert(0, True),
    "wrong audit entries of the repair": lambda it: it.repair_entries.clear(),
}


def read_results(room, record):
    def read_history(bed):
        return room.run_command("cell", "history", f"bed/{bed}", "ph", "--since=1h")["samples"]

    query = room.run_command("query", "bed/*", "--key=reading", "--field=/ph", "--where=> 6.5")
    record.high_beds = {row["cell"]: row["value"] for row in query["cells"]}
    record.histories = {bed: read_history(bed) for bed in BEDS}
    record.entries = room.run_command("audit", "--since=1h", "--caller=maria")["entries"]
    record.tank_level = room.run_command("call", "tank/acid", "getLevel")["payload"]
    record.repair_entries = room.run_command("audit", "--since=1h", "--search=client")["entries"]
    record.panel_levels = room.panel.levels
    record.session_present_flags = list(room.pumps[REPAIRED_BED].session_present_flags)


def replace_devices(room):
    """Breaks the devices of REPAIRED_BED once it has every reading, and has them replaced."""

    def count_samples():
        history = room.run_command("cell", "history", f"bed/{REPAIRED_BED}", "ph", "--since=1h")
        return sum(sample["count"] for sample in history["samples"])

    wait_until(lambda: count_samples() == REPAIR_INDEX and room.list_offline_clients() == [])
    devices = [room.sensors[REPAIRED_BED], room.pumps[REPAIRED_BED]]
    client_ids = [device.client_id for device in devices]
    for device in devices:
        device.close_connection()
    wait_until(lambda: room.list_offline_clients() == client_ids)
    assert room.replace_broken_devices() == client_ids


def test_the_record_is_exact_after_the_loss_of_a_strip(start_swarm):
    swarm, generator = start_swarm(node_count=12), random.Random(1)
    readings = {
        bed: [round(generator.uniform(5.5, 7.8), 2) for _ in range(READING_COUNT)] for bed in BEDS
    }
    # The first readings of the old and the new sensor then differ in nothing.
    readings[REPAIRED_BED][REPAIR_INDEX] = readings[REPAIRED_BED][0]
    record = SimpleNamespace(readings=readings, posts=[], events=[], calls=[])

    def store_post(path, key, body):
        if path == "/events":
            record.events.extend(body["events"])
        else:
            record.posts.append((key, body))

    def publish_readings(indexes):
        for index in indexes:
            for bed, sensor in room.sensors.items():
                sensor.publish_reading(readings[bed][index])
            time.sleep(READING_INTERVAL_SECONDS)

    def dose_repeatedly(cell):
        while not is_finished:
            amount = generator.randint(1, 3)
            record.calls.append(
                (cell, amount, room.call_as_operator(cell, "dose", {"milliliters": amount}))
            )
            time.sleep(0.2)

    with simulation.Endpoint(store_post) as endpoint, ThreadPoolExecutor() as executor:
        cluster = {"token": swarm.token, "nodes": swarm.nodes}
        room, is_finished = simulation.Room(BINARY, cluster, endpoint.url, BEDS), False
        try:
            room.call_as_operator("tank/acid", "refill", {"milliliters": TANK_MILLILITERS})
            operators = [executor.submit(dose_repeatedly, cell) for cell in MANUAL_DOSERS]
            # The panel connects to the strip that fails.
            strip = swarm.list_replicas("tank/acid")[0]["power"]
            nodes = sorted(swarm.nodes, key=lambda node: node["power"] != strip)
            room.panel.close_connection()
            room.panel = simulation.Panel(room.panel_token, [node["url"] for node in nodes])
            publish_readings(range(READING_COUNT // 3))
            wait_until(lambda: len(room.panel.levels) == len(BEDS))
            swarm.kill_nodes([node for node in swarm.nodes if node["power"] == strip])
            earlier_call_count = len(record.calls)
            publish_readings(range(READING_COUNT // 3, REPAIR_INDEX))
            replace_devices(room)
            publish_readings(range(REPAIR_INDEX, READING_COUNT))
            is_finished = True
            for operator in operators:
                operator.result()
            assert 0 < earlier_call_count < len(record.calls) - len(MANUAL_DOSERS)

            # Pages and events arrive after the commits that cause them.
            deadline = time.monotonic() + 60
            read_results(room, record)
            while (violations := list_violations(record)) and time.monotonic() < deadline:
                time.sleep(1)
                read_results(room, record)
            assert violations == []

            room.sensors["07"].close_connection()
            wait_until(lambda: room.list_offline_clients() == ["probe-07"])
            wait_until(lambda: not any(pump.is_on for pump in room.pumps.values()))
            with pytest.raises(subprocess.CalledProcessError):
                room.call_as_operator("doser/07", "stopPump", None)
        finally:
            is_finished = True
            room.close_connections()

    assert list_violations(record) == []
    assert record.tank_level < 500
    assert {"maria", "sensors"} == {it["payload"].get("caller", "maria") for it in record.events}
    for expected, corrupt_record in CORRUPTIONS.items():
        corrupt_record(corrupted := copy.deepcopy(record))
        assert any(text.startswith(expected) for text in list_violations(corrupted)), expected


def test_one_command_runs_the_room():
    command = [sys.executable, EXAMPLE_DIRECTORY / "run.py"]
    with subprocess.Popen([*command, "--seconds=60"], stdout=subprocess.PIPE, text=True) as process:
        missing_prefixes = {
            "Dashboard: http",
            "PAGE  bed/01: pH 7.",
            "dose  doser/01: 5 ml for sensors",
            "panel 01=",
            "new   probe-",
            "new   pump-",
        }
        for line in process.stdout:
            missing_prefixes = {text for text in missing_prefixes if not line.startswith(text)}
            if not missing_prefixes:
                process.terminate()
                break
        process.communicate()
    assert (missing_prefixes, process.returncode) == (set(), 0)
