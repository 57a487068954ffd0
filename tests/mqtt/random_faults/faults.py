"""Faults of nodes and deployments. A node fault is a context manager that ends it on exit."""

import contextlib
import os
import random
import select
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support import Swarm, pause_nodes

from .history import History


class FaultInjector:
    def __init__(self, swarm: Swarm, history: History, directory: Path, seed: int) -> None:
        self.swarm, self.history, self.directory = swarm, history, directory
        self.random = random.Random(f"{seed} faults")
        self.processes: list[subprocess.Popen[bytes]] = []

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def draw_minority(self) -> list[dict[str, Any]]:
        return self.random.sample(self.swarm.nodes, self.random.randint(1, 2))

    def kill_minority(self) -> contextlib.AbstractContextManager[None]:
        return self.kill_nodes(self.draw_minority())

    def pause_minority(self) -> contextlib.AbstractContextManager[None]:
        return self.pause_nodes(self.draw_minority())

    def pause_majority(self) -> contextlib.AbstractContextManager[None]:
        nodes = self.swarm.nodes
        return self.pause_nodes(self.random.sample(nodes, len(nodes) // 2 + 1))

    @contextlib.contextmanager
    def restart_site(self) -> Iterator[None]:
        with self.kill_nodes(self.random.sample(self.swarm.nodes, len(self.swarm.nodes))):
            yield
        self.history.last_outage_end_time = time.monotonic()

    def pause_nodes(self, nodes: list[dict[str, Any]]) -> contextlib.AbstractContextManager[None]:
        self.history.add_trace(f"pausing {[node['name'] for node in nodes]}")
        return pause_nodes(nodes)

    @contextlib.contextmanager
    def kill_nodes(self, nodes: list[dict[str, Any]]) -> Iterator[None]:
        self.history.add_trace(f"killing {[node['name'] for node in nodes]}")
        descriptors = [os.pidfd_open(node["pid"]) for node in nodes]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)
        yield
        for node in nodes:
            time.sleep(self.random.uniform(0, 0.4))
            self.history.add_trace(f"starting {node['name']}")
            with open(f"{node['data_dir']}.log", "a") as log:
                self.processes.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
            node["pid"] = self.processes[-1].pid

    def deploy_controller(self, is_broken: bool) -> None:
        source = Path(__file__).with_name("controller.js").read_text()
        if is_broken:
            source = source.replace("IS_BROKEN = false", "IS_BROKEN = true")
        path = self.directory / "controller.js"
        path.write_text(source)
        self.swarm.run_command("deploy --timeout 60 --type controller", path)
        self.history.add_trace(f"deployed the controller with {is_broken=}")

    def roll_back_controller(self) -> None:
        self.swarm.run_command("deployment rollback --timeout 60 --type controller")
        self.history.add_trace("rolled back the controller")
