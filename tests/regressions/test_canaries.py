"""Canary deployments, as docs/deployments.md describes them."""

import collections
import random
import re
import signal
import time
from pathlib import Path

import pytest
from support import wait_until
from upgrades.boards import Boards, repeat_in_thread
from upgrades.doses import SOURCE as DOSER_SOURCE
from upgrades.doses import DoseLoad

SOURCE = """export const readOnly = ["read", "list", %(read_only)s];
const append = (cell, item) => cell.state.put("log", [...(cell.state.get("log") ?? []), item]);
export function migrate(cell) { append(cell, "hook-%(release)s"); }
export default {
  read: () => "%(release)s",
  list: (cell) => cell.state.get("log"),
  write(cell) { append(cell, "%(release)s"); return cell.state.get("log"); },
  arm(cell) { cell.setTimer("tick", { method: "write", delayMs: 1 }); },
  forward(cell, destination) { cell.send(destination, "write"); },
  fail() { throw new Error("failure of %(release)s"); },
  %(methods)s
};"""
KV_MODULE = Path(__file__).parents[2] / "crates/examples/modules/kv.wasm"
NAMES = [f"bed-{index}" for index in range(40)]


def create_source(release, methods="", read_only=""):
    return SOURCE % {"release": release, "methods": methods, "read_only": read_only}


def deploy_release(swarm, release, flags="", **parts):
    return swarm.deploy_source("bed", create_source(release, **parts), flags)


def list_cells_of(swarm, release):
    return {name for name in NAMES if swarm.call_method(f"bed/{name}", "read") == release}


def read_log(swarm, name):
    """Includes the write of this call."""
    return swarm.call_method(f"bed/{name}", "write")


def test_canary_grows_is_replaced_and_is_promoted(swarm):
    with pytest.raises(RuntimeError, match="unknown_type"):
        deploy_release(swarm, "a", "--percent 5")
    deploy_release(swarm, "a")
    for name in NAMES[:20]:
        read_log(swarm, name)
    for flags, error in [("--cells pump/*", "matches no cell"), ("--percent 0", "1..=100")]:
        with pytest.raises(RuntimeError, match=error):
            deploy_release(swarm, "b", flags)
    with pytest.raises(RuntimeError, match="has no canary"):
        swarm.run_command("deployment promote --type bed")

    assert deploy_release(swarm, "b", "--cells bed/bed-1 --cells bed/*-39")["deployment"] == 2
    assert list_cells_of(swarm, "b") == {"bed-1", "bed-39"}
    assert deploy_release(swarm, "b", "--percent 30")["deployment"] == 2
    selected = list_cells_of(swarm, "b")
    assert {"bed-1", "bed-39"} < selected and 5 < len(selected) < 25
    with pytest.raises(RuntimeError, match="cannot shrink"):
        deploy_release(swarm, "c", "--percent 10")
    assert deploy_release(swarm, "c", "--percent 30")["deployment"] == 3
    assert list_cells_of(swarm, "c") == selected
    listed = swarm.run_command("deployment list")["deployments"]
    selectors = [info.get("canary") for info in listed if info["type"] == "bed"]
    assert selectors == [None, {"cells": ["bed/bed-1", "bed/*-39"], "percent": 30}]

    assert swarm.send_request("POST", "/v1/types/bed/promote", b'{"deployment": 2}')[0] == 409
    assert read_log(swarm, "bed-1") == ["a", "hook-c", "c"]
    assert swarm.run_command("deployment promote --type bed")["deployment"] == 3
    assert list_cells_of(swarm, "c") == set(NAMES)
    assert read_log(swarm, "bed-1") == ["a", "hook-c", "c", "c"]
    assert read_log(swarm, min(set(NAMES[:20]) - selected)) == ["a", "hook-c", "c"]
    assert swarm.run_command("deployment rollback --type bed")["rollback_of"] == 1
    assert list_cells_of(swarm, "a") == set(NAMES)


def test_rollback_migrates_only_the_cells_that_the_canary_has_written(swarm):
    deploy_release(swarm, "a")
    for name in ["x-written", "x-read", "other"]:
        read_log(swarm, name)
    for _ in range(2):
        deploy_release(swarm, "b", "--cells bed/x-*")
        read_log(swarm, "x-written")
        assert swarm.call_method("bed/x-read", "read") == "b"
        swarm.run_command("deployment rollback --type bed")
    assert read_log(swarm, "x-written") == ["a", "hook-b", "b", "hook-b", "b", "hook-a", "a"]
    assert read_log(swarm, "x-read") == read_log(swarm, "other") == ["a", "a"]


def test_each_cell_has_the_methods_of_its_own_deployment(swarm, connect_device):
    deploy_release(swarm, "a", methods="touch: () => 0,", read_only='"touch"')
    methods = 'touch(cell) { append(cell, "touch"); }, added(cell) { append(cell, "added"); },'
    with pytest.raises(RuntimeError, match="lacks methods of deployment 1 .*: touch"):
        deploy_release(swarm, "b", "--cells bed/new*")
    deploy_release(swarm, "b", "--cells bed/new*", methods=methods)
    swarm.run_command("route add added --topic added/{name} --cell bed/{name} --method added")

    status, error = swarm.send_request("POST", "/v1/cells/bed/old/added")
    assert (status, error["error"]) == (404, "unknown_method")
    assert "in deployment 1" in error["message"]
    token = swarm.run_command("token create reader --scope read")["token"]
    headers = {"Authorization": f"Bearer {token}"}
    for name, status in [("old", 200), ("new", 403)]:
        assert swarm.send_request("POST", f"/v1/cells/bed/{name}/touch", None, headers)[0] == status
    device = connect_device()
    assert not device.publish_message("added/new", "1").is_failure
    assert device.publish_message("added/old", "1").is_failure
    swarm.call_method("bed/new", "touch")
    assert read_log(swarm, "new") == ["added", "touch", "b"]

    for source, destination, release in [("new", "old-send", "a"), ("old", "new-send", "b")]:
        swarm.call_method(f"bed/{source}", "forward", f"bed/{destination}")
        swarm.call_method(f"bed/{destination}", "arm")
        cell, expected = f"bed/{destination}", [release, release]
        wait_until(lambda cell=cell, expected=expected: swarm.call_method(cell, "list") == expected)

    with pytest.raises(RuntimeError, match="lacks methods of deployment 2 .*: added"):
        swarm.run_command("deployment rollback --type bed")
    swarm.run_command("deployment rollback --type bed --force")
    assert swarm.send_request("POST", "/v1/cells/bed/new/added")[0] == 404


def test_private_methods_and_causes_follow_the_deployment_of_each_cell(swarm):
    swarm.deploy_source("bed", "export default { stop() {}, getCause: () => null };")
    source = """export const privateMethods = ["stop"];
    export default { stop() {}, getCause: (cell) => cell.message.causeId };"""
    swarm.deploy_source("bed", source, "--cells bed/new --force")
    for name, status in [("old", 200), ("new", 404)]:
        assert swarm.send_request("POST", f"/v1/cells/bed/{name}/stop")[0] == status
        assert bool(swarm.call_method(f"bed/{name}", "getCause")) == (name == "new")


def test_runs_and_errors_are_counted_by_deployment(swarm):
    deploy_release(swarm, "a")
    swarm.send_request("POST", "/v1/cells/bed/new/fail")
    deploy_release(swarm, "b", "--cells bed/new")
    for name, method in [("old", "write")] * 3 + [("new", "write")] + [("new", "fail")] * 2:
        swarm.send_request("POST", f"/v1/cells/bed/{name}/{method}")
    swarm.send_request("POST", "/v1/cells/bed/old/fail")

    status = swarm.run_command("deployment status --type bed")
    counts = [(info["run_count"], info["failure_count"]) for info in status["deployments"]]
    assert (counts, status["is_complete"]) == ([(5, 2), (3, 2)], True)
    totals = collections.Counter()
    pattern = r'cellswarm_deployment_(\w+)_total\{type="bed",deployment="(\d)"\} (\d+)'
    for node in swarm.nodes:
        text = swarm.send_request("GET", "/metrics", node=node)[1].decode()
        for name, number, count in re.findall(pattern, text):
            totals[f"{name} {number}"] += int(count)
    assert totals == {"runs 1": 5, "failures 1": 2, "runs 2": 3, "failures 2": 2}
    [cell] = swarm.run_command("errors --type bed --deployment 2")["cells"]
    assert (cell["cell"], [error["count"] for error in cell["errors"]]) == ("bed/new", [2])
    assert swarm.run_command("errors --type bed --deployment 1")["cell_count"] == 2


def test_wasm_canary_keeps_its_cells_through_a_restart_of_the_site(swarm):
    path = swarm.directory / "kv.wasm"
    # An empty custom section gives the module another hash.
    path.write_bytes(KV_MODULE.read_bytes() + b"\x00\x02\x01x")
    swarm.run_command("deploy --type kv --cells kv/new", path)
    for count in [1, 2]:
        for name, deployment in [("old", 1), ("new", 2)]:
            assert swarm.call_method(f"kv/{name}", "add", {"key": "n", "amount": 1}) == {
                "value": count
            }
            assert swarm.read_json(f"/v1/cells/kv/{name}")["deployment"] == deployment
        swarm.kill_nodes(swarm.nodes)
        swarm.restart_nodes(swarm.nodes)
        wait_until(lambda: swarm.send_request("GET", "/readyz")[0] == 200)


def test_backup_has_the_canary_and_no_restore_migrates_a_cell_again(start_swarm):
    source, destination = start_swarm(), start_swarm()
    deploy_release(source, "a")
    for name in ["old", "x-idle", "x-written"]:
        read_log(source, name)
    deploy_release(source, "b", "--cells bed/x-*")
    source.run_command("deployment rollback --type bed")
    deploy_release(source, "c", "--cells bed/x-*")
    read_log(source, "x-written")
    path = source.directory / "site.backup"
    source.run_command("backup", path)

    # The destination has used the backup's numbers, and has a canary of its own.
    for release in "defg":
        deploy_release(destination, release)
    deploy_release(destination, "h", "--percent 100")
    destination.run_command("restore", path)
    expected = [["a", "a"], ["a", "hook-c", "c"], ["a", "hook-c", "c", "c"]]
    for swarm in [destination, source]:
        assert [read_log(swarm, name) for name in ["old", "x-idle", "x-written"]] == expected
        swarm.run_command("restore --cell bed/*", path)
        assert [read_log(swarm, name) for name in ["old", "x-idle", "x-written"]] == expected
    destination.run_command("restore --cell bed/*", path)
    destination.run_command("deployment rollback --type bed")
    assert read_log(destination, "x-idle") == ["a", "a"]
    assert read_log(destination, "x-written") == ["a", "hook-c", "c", "hook-a", "a"]


def test_apply_starts_keeps_ends_and_promotes_a_canary(swarm):
    for release in "ab":
        (swarm.directory / f"{release}.js").write_text(create_source(release))
    canary = '[canaries.bed]\nmodule = "b.js"\npercent = "${share}"'

    def apply_file(stable, text, flags=""):
        path = swarm.directory / "site.toml"
        path.write_text(f'[types]\nbed = "{stable}.js"\nrecorder = "recorder.js"\n{text}')
        changes = swarm.run_command(f"apply {flags}", path)["changes"]
        return [change["subject"] for change in changes if change["subject"].endswith(" bed")]

    (swarm.directory / "recorder.js").write_bytes(
        swarm.send_request("GET", "/v1/modules/recorder")[1]
    )
    assert apply_file("a", canary, "--set share=30") == ["type bed", "canary bed"]
    selected = list_cells_of(swarm, "b")
    assert 0 < len(selected) < len(NAMES)
    assert apply_file("a", canary, "--set share=30") == apply_file("a", "") == []
    for share, error in [(10, "cannot shrink"), (101, "expected 0 to 100")]:
        with pytest.raises(RuntimeError, match=error):
            apply_file("a", canary, f"--set share={share}")
    assert apply_file("a", canary, "--set share=0 --dry-run") == ["canary bed"]
    assert list_cells_of(swarm, "b") == selected
    assert apply_file("a", "[canaries]") == ["canary bed"]
    assert list_cells_of(swarm, "b") == set()
    assert apply_file("a", canary, "--set share=50") == ["canary bed"]
    assert apply_file("b", canary, "--set share=50") == ["type bed"]
    assert list_cells_of(swarm, "b") == set(NAMES)
    assert swarm.run_command("deployment list --type bed")["deployments"][-1]["deployment"] == 4


def test_host_that_missed_the_growth_of_a_canary_keeps_its_cell_in_it(swarm):
    deploy_release(swarm, "a")
    deploy_release(swarm, "b", "--cells bed/first")
    read_log(swarm, "probe")
    replicas = swarm.list_replicas("bed/probe")
    stale, current = replicas[-2:], replicas[:-2]
    with swarm.isolate_nodes(stale):
        ingress = swarm.select_node(current[0])
        ingress.run_command("deploy --type bed --cells bed/probe", swarm.directory / "bed.ts")
        assert ingress.call_method("bed/probe", "read") == "b"
        swarm.kill_nodes(swarm.list_other_nodes([*stale, current[-1]]))
    assert swarm.select_node(stale[0]).call_method("bed/probe", "write") == ["a", "hook-b", "b"]


def create_doser(release):
    """Each run of a dose, a timer or a send stores the release, if it differs from the last one."""
    record = f"""const increment = (cell, key) => {{
      const releases = cell.state.get("releases") ?? [];
      if (releases.at(-1) !== "{release}") cell.state.put("releases", [...releases, "{release}"]);
      cell.state.put(key, (cell.state.get(key) ?? 0) + 1);
    }};"""
    source = re.sub("const increment = .*", record, DOSER_SOURCE)
    return source.replace(
        "  getCounts:", '  list: (cell) => cell.state.get("releases"),\n  getCounts:'
    )


def is_subsequence(items, sequence):
    remaining = iter(sequence)
    return all(item in remaining for item in items)


def test_no_cell_alternates_under_load_crashes_and_partitions(swarm):
    assert is_subsequence("ac", "abac") and not is_subsequence("abab", "abac")
    boards, load = Boards(swarm), DoseLoad(swarm, cell_count=24)
    swarm.deploy_source("doser", create_doser("a"))
    generator, faults = random.Random(1), []

    def inject_fault():
        # The last node answers the commands.
        nodes = generator.sample(swarm.nodes[:-1], 2)
        if len(faults) % 2:
            boards.restart_nodes(nodes[:1], signal.SIGKILL)
            boards.wait_until_ready(nodes[:1])
        else:
            with swarm.isolate_nodes(nodes):
                time.sleep(2)
        faults.append(nodes)

    def wait_for_doses_and_fault():
        fault_count = len(faults)
        wait_until(lambda: len(faults) > fault_count)
        load.wait_for_doses()

    def list_releases(name):
        return "".join(swarm.call_method(f"doser/{name}", "list"))

    with load.run_clients(), repeat_in_thread(inject_fault, 0.2):
        for release, flags in [
            ("b", "--cells doser/bed-1"),
            ("b", "--percent 20"),
            ("b", "--percent 50"),
        ]:
            swarm.deploy_source("doser", create_doser(release), flags)
            wait_for_doses_and_fault()
        selected = {name for name in load.counts if "b" in list_releases(name)}
        swarm.run_command("deployment rollback --type doser --timeout 60")
        wait_for_doses_and_fault()
        swarm.deploy_source("doser", create_doser("c"), "--percent 30")
        wait_for_doses_and_fault()
        swarm.run_command("deployment promote --type doser --timeout 60")
    boards.wait_until_ready(swarm.nodes)
    load.verify_counts()
    assert "bed-1" in selected and 5 < len(selected) < 20
    for name in load.counts:
        assert list_releases(name) == ("abac" if name in selected else "ac"), name
        assert is_subsequence(list_releases(f"tank-of-{name}"), "abac"), name
