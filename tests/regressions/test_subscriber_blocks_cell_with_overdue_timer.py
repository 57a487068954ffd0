"""A cell whose timer keeps setting itself to a past time must still serve subscribers and calls."""

import time

import pytest
from raw_client import RawClient

SOURCE = """export default {
  begin(cell, ageMs) { this.tick(cell, Date.now() - ageMs); },
  tick(cell, at) { cell.setTimer("tick", { at: at + 1000, payload: at + 1000 }); },
  stop(cell) { cell.emit("pump", "OFF"); },
};"""


@pytest.mark.parametrize("age_days", [30])
def test_cell_serves_a_subscriber_while_its_timer_catches_up(start_swarm, age_days):
    swarm = start_swarm()
    swarm.deploy_source("meter", SOURCE)
    swarm.run_command("route add meter --topic m/{device} --event pump --cell meter/{device}")
    swarm.call_method("meter/a", "begin", age_days * 86_400_000)
    client = RawClient(swarm.get_port(0))
    client.open_session(swarm.token, "relay", is_clean=True)
    client.send_subscribe(["m/a"], 1)
    latencies, deadline = [], time.monotonic() + 10
    while (start_time := time.monotonic()) < deadline:
        swarm.call_method("meter/a", "stop")
        latencies.append(round(time.monotonic() - start_time, 1))
        time.sleep(0.3)
    client.socket.settimeout(5)
    try:
        client.receive_packet()
        payload = client.receive_publish().payload
    except TimeoutError:
        payload = None
    client.close_socket()
    assert payload == "OFF", f"no OFF in 15 s; the calls took {latencies} s"
