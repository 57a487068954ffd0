"""Starts the clients, and runs rounds of load and faults that each end with all checks."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import paho.mqtt.client as mqtt
from support import Swarm

from .checks import find_violations
from .drop_reports import read_drop_reports
from .faults import FaultInjector
from .history import History, RelayHistory
from .proxy import Proxy
from .relays import FILTERS, run_bridge_relay, run_paho_relay
from .sensor import Sensor
from .workload import EVENT_NAMES, CellDriver

CELLS = [f"bed-{index}" for index in range(6)]
SENSOR_COUNT = 4
LOAD_SECONDS = 8
CONVERGENCE_TIMEOUT_SECONDS = 45
# Per packet. A subscriber to all cells has more packets, so its connections last about as long.
FAILURE_PROBABILITY, PATTERN_FAILURE_PROBABILITY = 0.06, 0.015


class Scenario:
    def __init__(
        self, swarm: Swarm, history: History, directory: Path, seed: int, uses_fallbacks: bool
    ) -> None:
        self.swarm, self.history, self.directory, self.seed = swarm, history, directory, seed
        self.random = random.Random(seed)
        self.faults = FaultInjector(swarm, history, directory, seed)
        self.drivers = [CellDriver(swarm, history, cell, seed, uses_fallbacks) for cell in CELLS]
        self.is_lossy, self.is_stopped = threading.Event(), threading.Event()
        self.executor, self.cleanup = ThreadPoolExecutor(100), contextlib.ExitStack()
        self.clients: list[Future[None]] = []

    def run_rounds(self, round_count: int) -> None:
        """Every five rounds include each kind of fault."""
        faults = self.faults
        rounds = [
            (faults.kill_minority, False),
            (faults.pause_minority, False),
            (faults.pause_majority, False),
            (faults.restart_site, False),
        ]
        rounds.append((self.random.choice(rounds)[0], True))
        self.random.shuffle(rounds)
        with self.cleanup:
            self.cleanup.callback(faults.stop_processes)
            self.cleanup.enter_context(self.executor)
            self.cleanup.callback(self.is_stopped.set)
            faults.deploy_controller(is_broken=False)
            for name in EVENT_NAMES:
                route = f"--topic site/{{cell}}/{name} --cell controller/{{cell}} --event {name}"
                self.swarm.run_command(f"route add site-{name} {route}")
            self.start_clients()
            self.wait_for_convergence()
            for inject_fault, is_broken in itertools.islice(itertools.cycle(rounds), round_count):
                self.run_round(inject_fault, is_broken)

    def create_proxy(self, name: str, is_pattern: bool = False) -> Proxy:
        ports = [self.swarm.get_port(index) for index in range(len(self.swarm.nodes))]
        probability = PATTERN_FAILURE_PROBABILITY if is_pattern else FAILURE_PROBABILITY
        proxy = Proxy(name, self.history, self.seed, ports, self.is_lossy, probability)
        self.cleanup.callback(proxy.close_listener)
        return proxy

    def start_client(self, run_client: Callable[..., None], *arguments: Any) -> None:
        self.clients.append(self.executor.submit(run_client, *arguments, self.is_stopped))

    def start_clients(self) -> None:
        token, history = self.swarm.token, self.history
        for qos, protocol, session, filter_kind in itertools.product(
            range(3), [mqtt.MQTTv311, mqtt.MQTTv5], ["clean", "persistent"], FILTERS
        ):
            name, is_pattern = (
                f"qos{qos}-v{protocol:d}-{session}-{filter_kind}",
                "pattern" in filter_kind,
            )
            cells = CELLS if is_pattern else [self.random.choice(CELLS)]
            relay = RelayHistory(name, qos, session == "persistent", cells)
            history.relays.append(relay)
            filters = [template.format(cell=cells[0]) for template in FILTERS[filter_kind]]
            proxy = self.create_proxy(name, is_pattern)
            generator = random.Random(self.random.random())
            self.start_client(
                run_paho_relay, token, history, relay, protocol, filters, proxy, generator
            )
        for qos in [1, 2]:
            relay = RelayHistory(f"bridge-qos{qos}", qos, True, CELLS)
            history.relays.append(relay)
            proxy = self.create_proxy(relay.client_id, is_pattern=True)
            self.start_client(run_bridge_relay, token, relay, proxy, self.directory)
        for index in range(SENSOR_COUNT):
            proxy = self.create_proxy(f"sensor-{index}")
            sensor = Sensor(token, history, proxy, random.Random(self.random.random()))
            self.start_client(sensor.run_connections)

    def run_round(
        self, inject_fault: Callable[[], contextlib.AbstractContextManager[None]], is_broken: bool
    ) -> None:
        """The load ends before the packet loss does, so no later event repairs a lost one."""
        self.is_lossy.set()
        loads = [
            self.executor.submit(driver.run_operations, LOAD_SECONDS) for driver in self.drivers
        ]
        time.sleep(self.random.uniform(2, 4))
        if is_broken:
            self.faults.deploy_controller(is_broken=True)
        with inject_fault():
            time.sleep(self.random.uniform(0.5, 6))
        for load in loads:
            load.result()
        self.is_lossy.clear()
        if is_broken:
            self.wait_for_convergence(can_run_timers=False)
            self.faults.roll_back_controller()
        self.wait_for_convergence()

    def wait_for_convergence(self, can_run_timers: bool = True) -> None:
        """Waits until all checks pass. A wrong delivery stays in the history, so it fails."""
        history, deadline = self.history, time.monotonic() + CONVERGENCE_TIMEOUT_SECONDS
        for driver in self.drivers:
            history.current_values[driver.cell] = driver.predict_values(can_run_timers)
        while True:
            time.sleep(0.5)
            for client in self.clients:
                if client.done():
                    client.result()
            with contextlib.suppress(OSError):
                for sensor in history.sensors:
                    sensor.records = self.swarm.list_records(sensor.client_id)
            history.check_time = time.monotonic()
            history.drop_reports = read_drop_reports(self.swarm)
            if not (violations := find_violations(history)):
                return
            assert history.check_time < deadline, "\n".join(
                f"seed {self.seed}: {name} ({len(descriptions)} in all): {description}"
                for name, descriptions in violations.items()
                for description in descriptions[:10]
            )
