"""The audit log has each action, through outages, in bounded space and without secrets."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import BINARY
from raw_client import PUBACK
from support import wait_until
from test_rooms import cut_off_zones, select_zone

AUDIT_HEADER = {"Cell-Audit": "true"}


def list_entries(swarm, *flags):
    """Returns the oldest first."""
    result = swarm.run_command("audit --limit 100000", *flags)
    assert result["is_complete"] and result["next"] is None
    return result["entries"][::-1]


def summarize_entries(entries, *fields):
    return [tuple(entry[field] for field in fields) for entry in entries]


def create_token(swarm, flags):
    return {"Authorization": "Bearer " + swarm.run_command(f"token create {flags}")["token"]}


def test_records_each_kind_of_action_and_no_secret(swarm):
    start_ms = time.time() * 1000
    earlier_count = len(list_entries(swarm))
    token = swarm.run_command("token create grower --scope call,read")
    sink = json.dumps({"url": "http://127.0.0.1:9/secret-1", "headers": {"K": "secret-2"}})
    assert swarm.send_request("PUT", "/v1/sinks/pager", sink)[0] == 200
    swarm.run_command("call recorder/bed record", '"secret-3"')
    swarm.run_command("call recorder/bed list")
    swarm.call_method("recorder/bed", "record", "a device's reading")
    with pytest.raises(RuntimeError):
        swarm.run_command("call recorder/bed fail")
    with pytest.raises(RuntimeError):
        swarm.run_command("token revoke", token["token"])
    swarm.run_command("token revoke", token["id"])
    swarm.run_command("time zone Europe/Oslo")
    swarm.run_command("cell delete recorder/bed --force")
    swarm.deploy_source("empty", "export default { run() {} };")

    entries = list_entries(swarm)
    assert entries[0]["action"] == "init"
    assert summarize_entries(entries[earlier_count:], "action", "target", "details", "outcome") == [
        ("token create", "grower", "count=1 scope=call,read", "ok"),
        ("sink add", "pager", "", "ok"),
        ("call", "recorder/bed", "record", "ok"),
        ("call", "recorder/bed", "fail", "handler_error"),
        ("token revoke", "[token]", "", "not_found"),
        ("token revoke", token["id"], "grower", "ok"),
        ("time zone", "Europe/Oslo", "", "ok"),
        ("cell delete", "recorder/bed", "force=true", "ok"),
        ("deploy", "empty", "", "ok"),
    ]
    admin = next(it for it in swarm.run_command("token list")["tokens"] if it["id"] != token["id"])
    for entry in entries[earlier_count:]:
        assert (entry["caller"], entry["token_id"]) == (admin["grant"]["name"], admin["id"])
        assert start_ms - 1000 < entry["time_ms"] < time.time() * 1000 + 1000
    assert "secret-" not in json.dumps(entries) and "csw_" not in json.dumps(entries)
    assert len(list_entries(swarm, "--search", "recorder/bed", "--since", "1h")) == 3
    assert list_entries(swarm, "--since", "2100-01-01T00:00:00Z") == []
    assert swarm.run_command("audit --limit 2")["entries"] == entries[:-3:-1]


def test_records_the_calls_of_an_audited_token_on_every_interface(swarm, connect_raw):
    token = swarm.run_command("token create panel --scope call --audit")["token"]
    authorization = {"Authorization": f"Bearer {token}"}
    assert swarm.send_request("POST", "/v1/cells/recorder/a/record", "1", authorization)[0] == 200
    flags = ["--url", swarm.nodes[0]["url"], "--token", token]
    subprocess.check_output([BINARY, "call", "--all", "recorder/*", "record", "2", *flags])
    panel = connect_raw("panel", token=token)
    panel.send_publish("a/sensor/ph/state", 3, 1)
    panel.expect_acknowledgement(PUBACK)

    assert swarm.list_records("a") == [1, 2, 3]
    assert summarize_entries(list_entries(swarm, "--caller", "panel"), "interface", "target") == [
        (interface, "recorder/a") for interface in ["http", "binary", "mqtt"]
    ]
    panel.send_publish("cells/recorder/a/emit", '[["valve", "open"]]', 1)
    panel.expect_acknowledgement(PUBACK)
    [value] = swarm.read_json("/v1/cells/recorder/a")["current_values"]
    entries = list_entries(swarm, "--cause", value["cause_id"])
    assert summarize_entries(entries, "caller", "details") == [("panel", "emit")]
    assert swarm.send_request("GET", "/v1/audit", headers=authorization)[0] == 403
    for query in ["since=soon", "after=1", "limit=0", "cause=xyz"]:
        assert swarm.send_request("GET", f"/v1/audit?{query}")[0] == 400


def test_an_answered_call_has_its_entry_although_its_node_fails_at_once(swarm):
    for index, node in enumerate(swarm.nodes[:2]):
        path = f"/v1/cells/recorder/{index}/record"
        assert swarm.send_request("POST", path, "1", AUDIT_HEADER, node)[0] == 200
        swarm.kill_nodes([node])
    wait_until(lambda: swarm.run_command("audit")["is_complete"])
    targets = summarize_entries(list_entries(swarm, "--search", "recorder/"), "target")
    assert targets == [("recorder/0",), ("recorder/1",)]


def test_a_cut_off_room_keeps_its_entries_through_a_restart(start_swarm):
    swarm = start_swarm(node_count=15, zone_count=3)
    swarm.run_command("placement add beds --cell recorder/bed* --zone zone-1")
    swarm.emit_events("bed")
    room = select_zone(swarm, "zone-1")
    with cut_off_zones(swarm, ["zone-1"]):
        for value in range(12):
            room.run_command("call recorder/bed record", str(value))
        room.kill_nodes(room.nodes[-1:])
        room.restart_nodes(room.nodes[-1:])
        wait_until(lambda: room.send_request("GET", "/v1/audit")[0] == 200)
        result = room.run_command("audit --search recorder/bed")
        assert (len(result["entries"]), result["is_complete"]) == (12, False)

    def is_queue_empty():
        return b"cellswarm_audit_queued_entries 0" in room.send_request("GET", "/metrics")[1]

    wait_until(is_queue_empty)
    swarm.kill_nodes(room.nodes[-1:])
    office = select_zone(swarm, "zone-2")
    wait_until(lambda: office.run_command("audit")["is_complete"])
    assert len(list_entries(office, "--search", "recorder/bed")) == 12


def test_entries_of_an_outage_outlast_their_node(start_swarm):
    swarm = start_swarm(node_count=15, zone_count=3)
    swarm.run_command("placement add beds --cell recorder/bed* --zone zone-1")
    swarm.emit_events("bed")
    room, office = select_zone(swarm, "zone-1"), select_zone(swarm, "zone-2")
    with cut_off_zones(swarm, ["zone-1"]):
        for node in room.nodes[:2]:
            for value in range(6):
                room.select_node(node).run_command("call recorder/bed record", str(value))
        # The first node never returns, and the others have only what is on their disks.
        room.kill_nodes(room.nodes)
        room.restart_nodes(room.nodes[1:])

    def is_queue_empty(node):
        status, metrics = room.send_request("GET", "/metrics", node=node)
        return status == 200 and b"cellswarm_audit_queued_entries 0" in metrics

    wait_until(lambda: all(map(is_queue_empty, room.nodes[1:])))
    wait_until(lambda: office.run_command("audit")["is_complete"])
    entries = list_entries(office, "--search", "recorder/bed")
    assert [it["node"] for it in entries] == [
        node["name"] for node in room.nodes[:2] for _ in range(6)
    ]
    # No copy has replaced an entry with an outcome. The last one may not have reached the disk.
    assert [it["outcome"] for it in entries[6:11]] == ["ok"] * 5


def test_a_flood_of_calls_evicts_only_its_own_oldest_entries(swarm):
    script, grower = (create_token(swarm, f"{name} --scope call --audit") for name in "sg")
    assert swarm.send_request("POST", "/v1/cells/recorder/a/record", "1", grower)[0] == 200
    earlier_entries = list_entries(swarm)
    assert swarm.run_command("audit")["evicted_through_ms"] is None
    # Long names fill the log with fewer calls.
    method = "m" * 60
    swarm.deploy_source("t" * 60, f"export default {{ {method}() {{}} }};")

    def send_call(index):
        path = f"/v1/cells/{'t' * 60}/{index % 50:0120}/{method}"
        node = swarm.nodes[index % len(swarm.nodes)]
        return swarm.send_request("POST", path, "1", script, node)[0]

    with ThreadPoolExecutor(100) as executor:
        statuses = list(executor.map(send_call, range(8000)))
    assert set(statuses) <= {200, 429}

    start_time = time.monotonic()
    entries = list_entries(swarm)
    print(f"listed {len(entries)} entries in {time.monotonic() - start_time:.2f} s")
    flood = [entry for entry in entries if entry["caller"] == "s"]
    assert entries[: len(earlier_entries)] == earlier_entries
    assert 5000 < len(flood) < statuses.count(200)
    assert swarm.run_command("audit")["evicted_through_ms"] > earlier_entries[-1]["time_ms"]
