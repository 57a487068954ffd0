"""A fixture for tests whose HTTP calls inspect a flooded cell."""

import time
from urllib.error import HTTPError

import pytest
from support import TIMEOUT_SECONDS, Swarm


@pytest.fixture(autouse=True)
def retry_overloaded_requests(monkeypatch):
    """Repeats `list_records` after status 429, which means that it had no effect."""
    list_records = Swarm.list_records

    def list_records_with_retries(*arguments):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return list_records(*arguments)
            except HTTPError as error:
                if error.code != 429 or time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    monkeypatch.setattr(Swarm, "list_records", list_records_with_retries)
