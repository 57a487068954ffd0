"""Tests the clear-text rule. As a script, this file runs in a network namespace."""

import subprocess
import sys
from pathlib import Path

import pytest
from dev_cluster import run_dev_cluster
from support import UNSHARE_COMMAND, Swarm

CLIENT_ADDRESS = "192.0.2.1"


@pytest.mark.parametrize(
    ("flags", "expected"), [([], "not authorised"), (["--allow-plain-mqtt"], "received PUBACK")]
)
def test_accepts_clear_text_beyond_loopback_only_with_the_flag(flags, expected, tmp_path):
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("this user cannot create a network namespace")
    command = [*UNSHARE_COMMAND, sys.executable, __file__, tmp_path, *flags]
    assert expected in subprocess.check_output(command, text=True)


if __name__ == "__main__":
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    subprocess.check_call(["ip", "address", "add", CLIENT_ADDRESS, "dev", "lo"])
    with run_dev_cluster(Path(sys.argv[1]), *sys.argv[2:]) as cluster:
        arguments = f"-d -A {CLIENT_ADDRESS} -q 1 -t cells/grow-bed/a/record_ph -m 6"
        result = Swarm(cluster).run_mosquitto(f"mosquitto_pub {arguments}")
        print(result.stdout, result.stderr)
