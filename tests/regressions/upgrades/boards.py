"""Installs releases on the nodes of a `FaultSwarm`, and restarts them for `cellswarm reboot`."""

import contextlib
import os
import signal
import threading
from pathlib import Path

from fault_swarm import is_running
from support import wait_until

CURRENT_RELEASE = [os.environ["CELLSWARM_BINARY"]]
# scripts/build-next-version builds it: see crates/types/src/version/next.rs.
NEXT_RELEASE = [str(Path(CURRENT_RELEASE[0]).parents[1] / "next-version/debug/cellswarm")]


@contextlib.contextmanager
def repeat_in_thread(action, interval_seconds):
    """Raises the exception of `action`, if any, at the end."""
    is_done, errors = threading.Event(), []

    def repeat_action():
        try:
            while not is_done.wait(interval_seconds):
                action()
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
    if errors:
        raise errors[0]


class Boards:
    def __init__(self, swarm):
        self.swarm, self.lock = swarm, threading.RLock()
        self.request_directory = swarm.directory / "restart-requests"
        self.request_directory.mkdir()

    def install_release(self, nodes, release):
        """Takes effect at each node's next start, like a package."""
        for node in nodes:
            node["command"] = release + node["command"][node["command"].index("node") :]

    def restart_nodes(self, nodes, stop_signal=signal.SIGTERM):
        with self.lock:
            pids = [node["pid"] for node in nodes if is_running(node.get("pid"))]
            for pid in pids:
                os.kill(pid, stop_signal)
            wait_until(lambda: not any(map(is_running, pids)))
            self.swarm.kill_nodes(nodes)
            self.swarm.restart_nodes(nodes)

    def run_reboot(self, flags=""):
        def serve_requests():
            paths = list(self.request_directory.iterdir())
            names = {path.name for path in paths}
            for path in paths:
                path.unlink()
            self.restart_nodes([node for node in self.swarm.nodes if node["name"] in names])

        command = ["--", "touch", self.request_directory / "{name}"]
        with repeat_in_thread(serve_requests, 0.05):
            return self.swarm.run_command(f"reboot {flags}", trailing_arguments=command)

    def wait_until_ready(self, nodes):
        for node in nodes:
            wait_until(lambda node=node: self.read_path(node, "/readyz")[0] == 200)

    def read_path(self, node, path):
        return self.swarm.send_request("GET", path, node=node)

    def read_log(self, node):
        return (self.swarm.directory / f"{node['name']}.log").read_text()
