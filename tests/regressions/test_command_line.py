"""The command line shows one committed version, unchanged, and makes no partial change."""

import subprocess
import threading

import pytest
from dev_cluster import BINARY

LARGE_INTEGER = "89014103211118510720"


@pytest.fixture
def swarm(start_swarm):
    return start_swarm()


def run_text_command(swarm, *arguments):
    flags = ["--url", swarm.nodes[0]["url"], "--token", swarm.token]
    return subprocess.check_output([BINARY, *arguments, *flags], text=True)


def test_cell_state_prints_one_version_of_a_large_state(swarm):
    swarm.deploy_source(
        "tank",
        """export default {
          fill(cell) { for (let i = 0; i < 200; i++) cell.state.put("m" + i, "x".repeat(1000)); },
          move(cell) {
            const [from, to] = cell.state.get("a") ? ["a", "z"] : ["z", "a"];
            cell.state.delete(from);
            cell.state.put(to, 1);
          },
        };""",
    )
    swarm.call_method("tank/a", "fill")
    swarm.call_method("tank/a", "move")
    is_done = threading.Event()

    def move_value():
        while not is_done.is_set():
            swarm.call_method("tank/a", "move")

    thread = threading.Thread(target=move_value)
    thread.start()
    try:
        counts = [len(swarm.run_command("cell state tank/a")["entries"]) for _ in range(20)]
    finally:
        is_done.set()
        thread.join()
    assert counts == [201] * 20


def test_call_prints_a_large_integer_unchanged(swarm):
    run_text_command(swarm, "call", "kv/a", "put", f'{{"key":"a","value":{LARGE_INTEGER}}}')
    for flags in [[], ["--json"], ["--all"]]:
        output = run_text_command(swarm, "call", "kv/a", "get", '{"key":"a"}', *flags)
        assert f'"value":{LARGE_INTEGER}' in output


def test_inspection_marks_a_deleted_cell(swarm):
    swarm.call_method("recorder/a", "record", 1)
    assert "(deleted)" not in run_text_command(swarm, "cell", "inspect", "recorder/a")
    swarm.run_command("cell delete recorder/a")
    assert "recorder/a (deleted)" in run_text_command(swarm, "cell", "inspect", "recorder/a")


def test_a_second_rollback_does_not_restore_the_removed_module(swarm):
    for version in ["first", "second", "bad"]:
        swarm.deploy_source("doser", f'export default {{ getVersion: () => "{version}" }};')
    swarm.run_command("deployment rollback --type doser")
    with pytest.raises(RuntimeError, match="already rolled back to deployment 2"):
        swarm.run_command("deployment rollback --type doser")
    assert swarm.call_method("doser/a", "getVersion") == "second"
    swarm.run_command("deployment rollback --type doser --to 1")
    assert swarm.call_method("doser/a", "getVersion") == "first"


def test_apply_changes_nothing_if_its_types_exceed_the_catalog(swarm, tmp_path):
    methods = ",".join(f"method{index:057}: () => 1" for index in range(250))
    (tmp_path / "device.ts").write_text(f"export default {{ {methods} }};")
    types = "".join(f'device-{index} = "device.ts"\n' for index in range(20))
    (tmp_path / "site.toml").write_text(f"[types]\n{types}[routes]\n")
    deployments = swarm.run_command("deployment list")
    with pytest.raises(RuntimeError, match="do not fit into the catalog"):
        swarm.run_command("apply", tmp_path / "site.toml")
    assert swarm.run_command("deployment list") == deployments


def test_forced_apply_keeps_a_method_that_a_route_needs(swarm, tmp_path):
    (tmp_path / "recorder.ts").write_text("export default { other() {} };")
    (tmp_path / "site.toml").write_text('[types]\nrecorder = "recorder.ts"\n')
    with pytest.raises(RuntimeError, match="routes do not fit"):
        swarm.run_command("apply --force", tmp_path / "site.toml")
    swarm.call_method("recorder/a", "record", 1)


def test_apply_never_leaves_a_route_without_its_method(swarm, tmp_path):
    def apply_site(methods, routed_method):
        source = ",".join(f"{method}() {{}}" for method in methods)
        (tmp_path / "sensor.ts").write_text(f"export default {{ {source} }};")
        route = f'topic = "ph"\ncell = "sensor/a"\nmethod = "{routed_method}"'
        (tmp_path / "site.toml").write_text(f'[types]\nsensor = "sensor.ts"\n[routes.ph]\n{route}')
        return str(swarm.run_command("apply --force", tmp_path / "site.toml"))

    apply_site(["record"], "record")
    deployments = swarm.run_command("deployment list")
    with pytest.raises(RuntimeError, match='route "ph" would drop publishes'):
        apply_site(["recordPh"], "recordPh")
    assert swarm.run_command("deployment list") == deployments
    apply_site(["record", "recordPh"], "record")
    report = apply_site(["recordPh"], "recordPh")
    assert report.index("route ph") < report.index("type sensor")
