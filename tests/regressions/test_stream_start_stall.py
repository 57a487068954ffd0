"""A stall before a stream's response counts toward the expiry of its first events."""

import os
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from support import BINARY

SUBSCRIBER = """
import os, cellswarm
client = cellswarm.Client([os.environ["CELLSWARM_URL"]], "token")
print(next(client.subscribe_to_events("a/b", after="0-0-0")).payload)
"""
COMMANDS = {
    "python": [sys.executable, "-c", SUBSCRIBER],
    "rust": [BINARY, "tail", "a/b", "--after", "0-0-0"],
}


class StalledNode(BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(0.3)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(
            b": 0\nid: 0-1-0\nevent: pump\ntime: 2027-01-01T00:00:00Z\nexpires_in_ms: 200\n"
            b"fallback: STOPPED\ndata: RUNNING\n\n"
        )


@pytest.mark.parametrize("language", COMMANDS)
def test_delivers_the_fallback_after_a_stalled_start(network_namespace, language):
    with ThreadingHTTPServer(("127.0.0.1", 0), StalledNode) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = {
            **os.environ,
            "CELLSWARM_URL": f"http://127.0.0.1:{server.server_port}",
            "CELLSWARM_TOKEN": "token",
            "PYTHONPATH": str(Path(__file__).parents[2] / "clients/python/src"),
        }
        command = COMMANDS[language]
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
            line = process.stdout.readline()
            process.kill()
        server.shutdown()
    assert b"STOPPED" in line and b"RUNNING" not in line
