"""Deferred replies, causes, private methods and the audit log, where they meet other features."""

import json
from concurrent.futures import ThreadPoolExecutor, as_completed
from urllib.request import Request, urlopen

import pytest
from support import wait_until

VALVE = """export const readOnly = ["list"], privateMethods = %s;
export default {
  ask(cell, expiresInMs) { cell.state.put(cell.deferReply({ expiresInMs }), true); },
  answer(cell, id) { cell.reply(id, "answered"); },
  identify: (cell) => cell.message.causeId,
  list: (cell) => cell.state.listKeys(),
  open() {},
  stop() {},
};"""
ROUTE = '[routes.%s]\ntopic = "v/{bed}"\ncell = "valve/{bed}"\nmethod = "%s"\n'
MESSAGE_ID = {"Cell-Sender": "probe", "Cell-Sequence": "1"}
RESET_COMMAND = "client reset-sequence probe --cell valve/a"


@pytest.fixture
def swarm(start_swarm):
    swarm = start_swarm("--max-connections=64")
    swarm.deploy_source("valve", VALVE % '["stop"]')
    return swarm


def send_call(swarm, method, payload, headers):
    return swarm.send_request("POST", f"/v1/cells/valve/a/{method}", json.dumps(payload), headers)


def apply_file(swarm, text, *flags):
    (path := swarm.directory / "site.toml").write_text(text)
    return swarm.run_command("apply", path, *flags)


def test_a_route_cannot_name_a_private_method(swarm):
    command = "route add v --topic v/{bed}/{name} --cell valve/{bed} --method"
    with pytest.raises(RuntimeError, match='"stop" is private'):
        swarm.run_command(command, "stop")
    with pytest.raises(RuntimeError, match='"stop" is private'):
        apply_file(swarm, ROUTE % ("v", "stop"))
    # A capture also matches public methods.
    swarm.run_command(command, "{name}")


def test_making_a_method_private_needs_force(swarm):
    source = VALVE % '["stop", "open"]'
    for flags in ["", "--cells valve/a"]:
        with pytest.raises(RuntimeError, match="private: open; .* --force"):
            swarm.deploy_source("valve", source, flags)
    apply_file(swarm, ROUTE % ("v", "open"))
    types = '[types]\nvalve = "valve.ts"\n'
    with pytest.raises(RuntimeError, match="private: open; .* --force"):
        apply_file(swarm, types)
    with pytest.raises(RuntimeError, match='route "v": method "open" is private'):
        apply_file(swarm, types, "--force")
    assert send_call(swarm, "open", None, {})[0] == 200

    swarm.deploy_source("valve", source, "--force")
    assert send_call(swarm, "open", None, {})[1]["error"] == "unknown_method"
    swarm.deploy_source("valve", VALVE % "[]")
    with pytest.raises(RuntimeError, match="private: open, stop; .* --force"):
        swarm.run_command("deployment rollback --type valve")


def test_a_series_name_that_is_not_utf_8_gets_a_json_error(swarm):
    status, body = swarm.send_request("GET", "/v1/cells/valve/a/history/%ff")
    assert (status, body["error"]) == (400, "invalid_request")


def test_an_ignored_dry_run_option_does_not_hide_an_action(swarm):
    token = swarm.run_command("token create grower --scope call")
    assert swarm.send_request("DELETE", f"/v1/tokens/{token['id']}?dry_run=true")[0] == 200
    rules = json.dumps({"rules": {}})
    assert swarm.send_request("PUT", "/v1/placement?dry_run=true", rules)[0] == 200
    newest = swarm.run_command("audit")["entries"][0]
    assert (newest["action"], newest["target"]) == ("token revoke", token["id"])


def test_audited_calls_of_one_cell_leave_connections_for_others(swarm):
    """One cell's share is a quarter of the 64 connections."""
    headers = {"Cell-Audit": "true", "Cell-Timeout-Ms": "20000"}
    with ThreadPoolExecutor(24) as executor:
        calls = [executor.submit(send_call, swarm, "ask", 60_000, headers) for _ in range(24)]
        status, _ = next(as_completed(calls)).result()
        assert status == 429
        swarm.kill_nodes(swarm.nodes)


def test_a_reset_does_not_repeat_a_call_that_awaits_its_reply(swarm):
    with ThreadPoolExecutor() as executor:
        headers = {**MESSAGE_ID, "Cell-Timeout-Ms": "30000"}
        call = executor.submit(send_call, swarm, "ask", 60_000, headers)
        wait_until(lambda: swarm.call_method("valve/a", "list"))
        with pytest.raises(RuntimeError, match="sequence 1 of this sender awaits a deferred reply"):
            swarm.run_command(RESET_COMMAND)
        [reply_id] = swarm.call_method("valve/a", "list")
        swarm.call_method("valve/a", "answer", reply_id)
        assert call.result() == (200, "answered")
    assert swarm.run_command(RESET_COMMAND)["highest_sequence"] == 1

    # Nobody has found this call's expiry, so its entry is still stored.
    send_call(swarm, "ask", 2000, {**MESSAGE_ID, "Cell-Timeout-Ms": "1000"})
    wait_until(lambda: len(swarm.call_method("valve/a", "list")) == 2)
    wait_until(lambda: swarm.send_request("DELETE", "/v1/cells/valve/a/senders/probe")[0] == 200)
    assert send_call(swarm, "open", None, MESSAGE_ID)[0] == 200


def list_causes_around_a_reset(swarm, old_reading, new_reading):
    old_status, old_cause = send_call(swarm, "identify", old_reading, MESSAGE_ID)
    swarm.run_command(RESET_COMMAND)
    new_status, new_cause = send_call(swarm, "identify", new_reading, MESSAGE_ID)
    assert (old_status, new_status) == (200, 200)
    return old_cause, new_cause


def test_the_reading_of_a_replaced_sensor_has_a_cause_of_its_own(swarm):
    old_cause, new_cause = list_causes_around_a_reset(swarm, 6.2, 6.3)
    assert old_cause != new_cause


def send_audited_call(swarm, method, payload):
    """Returns the reply's payload and its Cell-Cause-Id."""
    headers = {**MESSAGE_ID, "Cell-Audit": "true", "Authorization": f"Bearer {swarm.token}"}
    url = f"{swarm.nodes[0]['url']}/v1/cells/valve/a/{method}"
    with urlopen(Request(url, json.dumps(payload).encode(), headers)) as response:
        return json.load(response), response.headers["Cell-Cause-Id"]


def list_audit_outcomes(swarm, cause_id):
    return [it["outcome"] for it in swarm.run_command(f"audit --cause {cause_id}")["entries"]]


def test_an_equal_reading_after_a_reset_has_a_cause_of_its_own(swarm):
    cause_ids = []
    for _ in range(3):
        cause_id, header = send_audited_call(swarm, "identify", 6.2)
        assert header == cause_id and cause_id not in cause_ids
        cause_ids.append(cause_id)
        # The reset of another sender does not change what a retry reports.
        assert send_call(swarm, "open", None, {**MESSAGE_ID, "Cell-Sender": "other"})[0] == 200
        swarm.run_command(RESET_COMMAND.replace("probe", "other"))
        assert send_audited_call(swarm, "identify", 6.2) == (cause_id, cause_id)
        swarm.run_command(RESET_COMMAND)
    expected = [["duplicate", "ok"]] * len(cause_ids)
    wait_until(lambda: [list_audit_outcomes(swarm, it) for it in cause_ids] == expected)


def test_a_deferred_reply_after_a_reset_names_the_cause_of_its_run(swarm):
    headers, answered_ids = [], set()
    with ThreadPoolExecutor() as executor:
        for _ in range(2):
            call = executor.submit(send_audited_call, swarm, "ask", 60_000)
            wait_until(lambda: len(swarm.call_method("valve/a", "list")) > len(answered_ids))
            [reply_id] = set(swarm.call_method("valve/a", "list")) - answered_ids
            answered_ids.add(reply_id)
            swarm.call_method("valve/a", "answer", reply_id)
            headers.append(int(call.result()[1], 16))
            swarm.run_command(RESET_COMMAND)
    assert headers[1] == (headers[0] + 1) % 2**64
