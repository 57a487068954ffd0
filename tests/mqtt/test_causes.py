"""The cause and the time of arrival of a publish, and its deferred reply."""

import json
import time

import pytest
from support import pause_nodes, wait_until

SOURCE = """export const readOnly = ["list"], privateMethods = ["stop"];
export default {
  record(cell) {
    cell.state.put("runs", [...this.list(cell), { ...cell.message, ranAt: Date.now() }]);
    cell.emit("reading", cell.message);
  },
  ask(cell) { cell.state.put("runs", [...this.list(cell), cell.deferReply()]); },
  stop(cell) { cell.state.delete("runs"); },
  list: (cell) => cell.state.get("runs") ?? [],
};"""


@pytest.fixture(scope="module", autouse=True)
def deploy_type(swarm, tmp_path_factory):
    (path := tmp_path_factory.mktemp("causes") / "probe.js").write_text(SOURCE)
    swarm.run_command("deploy --type probe", path)


def test_event_has_the_cause_of_its_publish(swarm, connect_device, name):
    device = connect_device(token=swarm.run_command(f"token create {name} --scope call")["token"])
    device.add_subscription(f"cells/probe/{name}/events/reading")
    device.publish_message(f"cells/probe/{name}/record", "1")
    event = device.receive_message()
    message = json.loads(event.payload)
    assert (message["kind"], message["caller"]) == ("call", name)
    assert dict(event.properties.UserProperty)["cell-cause-id"] == message["causeId"]

    assert device.publish_message(f"cells/probe/{name}/stop", "1").is_failure
    assert len(swarm.call_method(f"probe/{name}", "list")) == 1


def test_queued_readings_keep_their_times_of_arrival(swarm, connect_device, name):
    device, send_times = connect_device(), []
    device.publish_message(f"cells/probe/{name}/list", "1")
    with pause_nodes(swarm.nodes[1:]):
        for _ in range(3):
            send_times.append(time.monotonic())
            device.client.publish(f"cells/probe/{name}/record", "1", 1)
            time.sleep(1)
    wait_until(lambda: len(swarm.call_method(f"probe/{name}", "list")) == 3)
    first, _, last = swarm.call_method(f"probe/{name}", "list")
    assert first["ranAt"] >= last["receivedAt"]
    interval = (last["receivedAt"] - first["receivedAt"]) / 1000
    assert interval == pytest.approx(send_times[-1] - send_times[0], abs=0.8)


@pytest.mark.parametrize("qos", [1, 2])
def test_deferring_publish_is_acknowledged_at_its_commit(swarm, connect_device, name, qos):
    device = connect_device()
    for sequence in [1, 1, 2]:
        topic = f"cells/probe/{name}/ask/sensor/{sequence}"
        assert not device.publish_message(topic, "1", qos).is_failure
    assert len(swarm.call_method(f"probe/{name}", "list")) == 2
