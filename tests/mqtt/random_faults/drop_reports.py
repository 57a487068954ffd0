"""Collects the nodes' reports of dropped messages."""

import json
import math
import time
from datetime import datetime
from pathlib import Path

from support import Swarm

from .history import DropReport


def read_drop_reports(swarm: Swarm) -> list[DropReport]:
    """Reads the JSON logs, because the table of `route drops` does not survive its node."""
    reports, clock_offset = [], time.monotonic() - time.time()
    for node in swarm.nodes:
        for line in Path(f"{node['data_dir']}.log").read_text().splitlines():
            if "dropped an MQTT message" not in line or not line.endswith("}"):
                continue
            entry = json.loads(line)
            fields = entry.get("fields", entry)
            log_time = datetime.fromisoformat(entry["timestamp"].replace("Z", "+00:00"))
            # A node logs the 1st, 2nd, 4th... drop, so the line of drop N stands for up to N.
            count = fields["count"]
            max_time = log_time.timestamp() + clock_offset if count == 1 else math.inf
            reports.append(
                DropReport(fields["client"], fields["topic"], fields["reason"], count, max_time)
            )
    return reports
