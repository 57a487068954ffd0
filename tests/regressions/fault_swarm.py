"""A cluster whose nodes can be killed, restarted and cut off. Nodes are entries of cluster.json."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import uuid
from pathlib import Path
from urllib.parse import urlsplit

from support import TIMEOUT_SECONDS, Swarm, run_swarm, wait_until


@contextlib.contextmanager
def drop_packets(*matches):
    """Drops the packets that satisfy any of the nftables expressions in `matches`."""
    table = f"inet loss_{uuid.uuid4().hex}"
    rules = "".join(f"{match} drop; " for match in matches)
    script = f"table {table} {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        yield
    finally:
        subprocess.check_call(["nft", "delete", "table", *table.split()])


def get_node_flag(node, flag):
    arguments = [part for argument in node["command"] for part in argument.split("=", 1)]
    return arguments[arguments.index(flag) + 1]


def get_peer_port(node):
    return int(get_node_flag(node, "--listen").split(":")[1])


def cut_links(nodes, other_nodes, is_one_way=False):
    """Drops what `nodes` send to `other_nodes`, and the reverse. Clients still reach both."""
    ports = [", ".join(str(get_peer_port(node)) for node in side) for side in (nodes, other_nodes)]
    directions = [ports] if is_one_way else [ports, ports[::-1]]
    return drop_packets(*(f"udp sport {{ {a} }} udp dport {{ {b} }}" for a, b in directions))


def is_running(pid):
    with contextlib.suppress(OSError):
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return any(path.read_text().rpartition(")")[2].split()[0] != "Z" for path in threads)
    return Path(f"/proc/{pid}").exists()


@contextlib.contextmanager
def run_fault_swarm(directory, *node_flags, **options):
    with run_swarm(directory, *node_flags, **options) as swarm:
        swarm = FaultSwarm({"token": swarm.token, "nodes": swarm.nodes}, directory)
        try:
            yield swarm
        finally:
            swarm.kill_nodes(swarm.nodes)


class FaultSwarm(Swarm):
    """The methods of `Swarm` use the last node; `select_node` returns a view that uses another."""

    def __init__(self, cluster, directory):
        super().__init__(cluster)
        self.directory = directory
        self.processes = {}

    def select_node(self, node):
        return Swarm({"token": self.token, "nodes": [node]})

    def list_other_nodes(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    def isolate_nodes(self, nodes):
        return cut_links(nodes, self.list_other_nodes(nodes))

    def kill_nodes(self, nodes):
        pids = [pid for node in nodes if (pid := node.pop("pid", None))]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)))
        for pid in self.processes.keys() & pids:
            self.processes.pop(pid).wait()

    def restart_nodes(self, nodes):
        """Starts killed nodes, and does not wait for them."""
        for node in nodes:
            with (self.directory / f"{node['name']}.log").open("a") as log:
                process = subprocess.Popen(node["command"], stdout=log, stderr=log)
            node["pid"] = process.pid
            self.processes[process.pid] = process

    def start_upgrade(self):
        """Permits the nodes that have restarted on disks of 0.5.0 or earlier to convert them."""
        self.run_command(f"upgrade start --timeout {TIMEOUT_SECONDS}")

    def send_request(self, verb, path, body=None, headers=None, node=None):
        """Returns the status and the JSON or raw body. Status 0 means that no response arrived."""
        address = urlsplit((node or self.nodes[-1])["url"]).netloc
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        connection = http.client.HTTPConnection(address, timeout=2 * TIMEOUT_SECONDS)
        try:
            connection.request(verb, path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(content)
        except ValueError:
            return response.status, content

    def deploy_source(self, cell_type, source, flags=""):
        path = self.directory / f"{cell_type}.ts"
        path.write_text(source)
        return self.run_command(f"deploy --type {cell_type} {flags}", path)

    def list_replicas(self, cell):
        """Returns the nodes that hold the existing `cell`, with its host first."""
        report = self.read_json(f"/v1/cells/{cell}")
        names = {replica["name"] for replica in report["replicas"]}
        nodes = [node for node in self.nodes if node["name"] in names]
        return sorted(nodes, key=lambda node: node["name"] != report["host"])

    def find_recorder(self, accepts_replicas):
        """Creates `recorder` cells until the predicate accepts one's nodes; returns its name."""
        for index in range(500):
            name = f"{uuid.uuid4().hex[:6]}-{index}"
            self.emit_events(name)
            if accepts_replicas(self.list_replicas(f"recorder/{name}")):
                return name
        raise AssertionError("none of 500 cells has the requested replicas")
