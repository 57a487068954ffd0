"""Stand-ins for what surrounds the swarm: MQTT devices, a panel, a pager and an event archive."""

import itertools
import json
import queue
import random
import subprocess
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlsplit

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

    def __init__(
        self,
        client_id: str,
        token: str,
        addresses: list[str],
        *,
        has_persistent_session: bool = False,
        transport: Literal["tcp", "websockets"] = "tcp",
    ) -> None:
        self._addresses = itertools.cycle(addresses)
        self.client_id, self.is_closed = client_id, False
        self.client = mqtt.Client(
            mqtt.CallbackAPIVersion.VERSION2,
            client_id,
            clean_session=not has_persistent_session,
            transport=transport,
        )
        self.client.username_pw_set("device", token)
        self.client.reconnect_delay_set(1, 1)
        self.client.on_disconnect = self.client.on_connect_fail = self._select_node

    def _select_node(self, *_: Any) -> None:
        if not self.is_closed:
            host, port = next(self._addresses).split(":")
            self.client.connect_async(host, int(port), KEEP_ALIVE_SECONDS)

    def open_connection(self) -> None:
        self._select_node()
        self.client.loop_start()

    def close_connection(self) -> None:
        self.is_closed = True
        self.client.disconnect()
        self.client.loop_stop()


class Sensor(Device):
    """Like most firmware, it numbers its readings from 1."""

    def __init__(self, bed: str, token: str, addresses: list[str]) -> None:
        super().__init__(f"probe-{bed}", token, addresses)
        self._topics = (f"ph/{bed}/probe-{bed}/{sequence}" for sequence in itertools.count(1))
        self._readings: queue.SimpleQueue[float] = queue.SimpleQueue()
        self._acknowledgements = threading.Semaphore(0)
        self.client.on_publish = lambda *_: self._acknowledgements.release()
        self.open_connection()
        threading.Thread(target=self._send_readings, daemon=True).start()

    def publish_reading(self, ph: float) -> None:
        """paho sends it, and sends it again after a failure. Its message ID makes it count once."""
        if not self.is_closed:
            self._readings.put(ph)

    def _send_readings(self) -> None:
        """One at a time, because paho sends a new publish before its resends while it connects."""
        for topic in self._topics:
            self.client.publish(topic, str(self._readings.get()), qos=1)
            self._acknowledgements.acquire()


class Pump(Device):
    """Its session is persistent, so it gets the commands that were sent while it reconnected."""

    def __init__(self, bed: str, token: str, addresses: list[str]) -> None:
        super().__init__(f"pump-{bed}", token, addresses, has_persistent_session=True)
        self._topic, self.is_on = f"cmnd/{bed}/POWER", False
        self.session_present_flags: list[bool] = []
        self.client.on_connect = self._subscribe_to_commands
        self.client.on_message = self._switch_relay
        self.open_connection()

    def _subscribe_to_commands(self, _client: Any, _data: Any, flags: Any, *_: Any) -> None:
        self.session_present_flags.append(flags.session_present)
        self.client.subscribe(self._topic, qos=1)

    def _switch_relay(self, _client: Any, _data: Any, message: mqtt.MQTTMessage) -> None:
        self.is_on = message.payload == b"ON"

    def close_connection(self) -> None:
        super().close_connection()
        self.is_on = False


class Panel(Device):
    """A web page on the wall. It follows each bed's pH over WebSocket, on the nodes' HTTP ports."""

    def __init__(self, token: str, urls: list[str]) -> None:
        addresses = [urlsplit(url).netloc for url in urls]
        super().__init__("panel", token, addresses, transport="websockets")
        self.levels: dict[str, float] = {}
        self.client.on_connect = lambda *_: self.client.subscribe("panel/+/reading", qos=1)
        self.client.on_message = self._store_reading
        self.open_connection()

    def _store_reading(self, _client: Any, _data: Any, message: mqtt.MQTTMessage) -> None:
        bed = message.topic.split("/")[1]
        self.levels = self.levels | {bed: json.loads(message.payload)["ph"]}


class Room:
    """Configures the swarm of `cluster`, which is a cluster.json, and connects the devices."""

    def __init__(self, binary: str, cluster: Any, endpoint_url: str, beds: list[str]) -> None:
        self._binary, self._admin_token = binary, cluster["token"]
        self.urls = [node["url"] for node in cluster["nodes"]]
        self._addresses = [node["mqtt"] for node in cluster["nodes"]]
        site_file = str(Path(__file__).with_name("site.toml"))
        self.run_command("apply", site_file, "--set", f"endpoint_url={endpoint_url}")
        self.operator_token = self._create_token("maria --scope call --audit")
        self.panel_token = self._create_token("panel --scope read --type bed")
        self._sensor_token = self._create_token("sensors --scope call --type bed --method record")
        self._pump_token = self._create_token("pumps --scope read --type doser")
        self.sensors = {bed: self._connect_sensor(bed) for bed in beds}
        self.pumps = {bed: self._connect_pump(bed) for bed in beds}
        self.panel = Panel(self.panel_token, self.urls)

    def _shuffle_addresses(self) -> list[str]:
        return random.sample(self._addresses, len(self._addresses))

    def _connect_sensor(self, bed: str) -> Sensor:
        return Sensor(bed, self._sensor_token, self._shuffle_addresses())

    def _connect_pump(self, bed: str) -> Pump:
        return Pump(bed, self._pump_token, self._shuffle_addresses())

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

    def list_offline_clients(self) -> list[str]:
        clients = self.run_command("client", "list", "--offline")["clients"]
        return sorted(client["client_id"] for client in clients)

    def replace_broken_devices(self) -> list[str]:
        """Inspects each offline device, as a technician would. Returns the IDs of the replaced."""
        offline_ids, replaced_ids = self.list_offline_clients(), []
        for bed, sensor in self.sensors.items():
            if sensor.client_id in offline_ids and sensor.is_closed:
                # Otherwise the bed would ignore the new sensor's readings as duplicates.
                self.run_command("client", "reset-sequence", sensor.client_id, f"--cell=bed/{bed}")
                self.sensors[bed] = self._connect_sensor(bed)
                replaced_ids.append(sensor.client_id)
        for bed, pump in self.pumps.items():
            if pump.client_id in offline_ids and pump.is_closed:
                # Otherwise the new pump would get the commands that wait for the old one.
                self.run_command("client", "delete", pump.client_id)
                self.pumps[bed] = self._connect_pump(bed)
                replaced_ids.append(pump.client_id)
        return replaced_ids

    def close_connections(self) -> None:
        for device in [*self.sensors.values(), *self.pumps.values(), self.panel]:
            device.close_connection()
