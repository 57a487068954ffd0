"""A fixture for tests whose HTTP calls only set up or inspect cells, beside an MQTT flood."""

import time
from urllib.error import HTTPError

import pytest
from support import TIMEOUT_SECONDS, Swarm


@pytest.fixture(autouse=True)
def retry_overloaded_requests(monkeypatch):
    """Repeats a request after status 429, which means that it had no effect."""
    read_json = Swarm.read_json

    def read_json_with_retries(*arguments):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return read_json(*arguments)
            except HTTPError as error:
                if error.code != 429 or time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    monkeypatch.setattr(Swarm, "read_json", read_json_with_retries)
