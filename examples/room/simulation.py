"""Stand-ins for what surrounds the swarm: MQTT devices, a pager and an archive of events."""

import itertools
import json
import random
import subprocess
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import paho.mqtt.client as mqtt

KEEP_ALIVE_SECONDS = 5


class Endpoint(ThreadingHTTPServer):
    """Passes each POST to `handle_post`, with its path, its Idempotency-Key and its JSON body."""

    def __init__(self, handle_post: Callable[[str, str | None, Any], None]) -> None:
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                handle_post(self.path, self.headers["Idempotency-Key"], body)
                self.send_response(204)
                self.end_headers()

            def log_message(self, *_: Any) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Device:
    """An MQTT client that moves to the next node after a failure, as a floating address would."""

    def __init__(self, client_id: str, token: str, addresses: list[str]) -> None:
        self._addresses = itertools.cycle(random.sample(addresses, len(addresses)))
        self._is_closed = False
        self.client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, client_id)
        self.client.username_pw_set("device", token)
        self.client.reconnect_delay_set(1, 1)
        self.client.on_disconnect = self.client.on_connect_fail = self._select_node

    def _select_node(self, *_: Any) -> None:
        if not self._is_closed:
            host, port = next(self._addresses).split(":")
            self.client.connect_async(host, int(port), KEEP_ALIVE_SECONDS)

    def open_connection(self) -> None:
        self._select_node()
        self.client.loop_start()

    def close_connection(self) -> None:
        self._is_closed = True
        self.client.disconnect()
        self.client.loop_stop()


class Sensor(Device):
    def __init__(self, bed: str, token: str, addresses: list[str]) -> None:
        super().__init__(f"probe-{bed}", token, addresses)
        self._topics = (f"ph/{bed}/probe-{bed}/{sequence}" for sequence in itertools.count(1))
        self.open_connection()

    def publish_reading(self, ph: float) -> None:
        """paho sends it, and sends it again after a failure. Its message ID makes it count once."""
        self.client.publish(next(self._topics), str(ph), qos=1)


class Pump(Device):
    def __init__(self, bed: str, token: str, addresses: list[str]) -> None:
        super().__init__(f"pump-{bed}", token, addresses)
        self.is_on = False
        self.client.on_connect = lambda *_: self.client.subscribe(f"cmnd/{bed}/POWER", qos=1)
        self.client.on_message = self._switch_relay
        self.open_connection()

    def _switch_relay(self, _client: Any, _data: Any, message: mqtt.MQTTMessage) -> None:
        self.is_on = message.payload == b"ON"


class Room:
    """Configures the swarm of `cluster`, which is a cluster.json, and connects the devices."""

    def __init__(self, binary: str, cluster: Any, endpoint_url: str, beds: list[str]) -> None:
        self._binary, self._admin_token = binary, cluster["token"]
        self.urls = [node["url"] for node in cluster["nodes"]]
        site_file = str(Path(__file__).with_name("site.toml"))
        self.run_command("apply", site_file, "--set", f"endpoint_url={endpoint_url}")
        self.operator_token = self._create_token("maria --scope call --audit")
        sensor_token = self._create_token("sensors --scope call --type bed --method record")
        pump_token = self._create_token("pumps --scope read --type doser")
        addresses = [node["mqtt"] for node in cluster["nodes"]]
        self.sensors = {bed: Sensor(bed, sensor_token, addresses) for bed in beds}
        self.pumps = {bed: Pump(bed, pump_token, addresses) for bed in beds}

    def _create_token(self, arguments: str) -> str:
        return str(self.run_command("token", "create", *arguments.split())["token"])

    def run_command(self, *arguments: str, token: str | None = None) -> Any:
        """Runs `cellswarm`, by default with the admin token, and returns its JSON output."""
        environment = {
            "CELLSWARM_URL": ",".join(self.urls),
            "CELLSWARM_TOKEN": token or self._admin_token,
        }
        command = [self._binary, *arguments, "--json", "--timeout", "30"]
        return json.loads(subprocess.check_output(command, env=environment))

    def call_as_operator(self, cell: str, method: str, payload: Any) -> Any:
        arguments = ["call", cell, method, json.dumps(payload)]
        return self.run_command(*arguments, token=self.operator_token)["payload"]

    def close_connections(self) -> None:
        for device in [*self.sensors.values(), *self.pumps.values()]:
            device.close_connection()
