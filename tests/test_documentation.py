"""Runs the `sh` blocks of a page in one shell. A `text` block is the previous block's output."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from dev_cluster import BINARY, run_dev_cluster

BLOCK_PATTERN = re.compile(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```)?", re.M | re.S)


@pytest.mark.parametrize(("page", "needs_cluster"), [("tutorial.md", False), ("mqtt.md", True)])
def test_commands_print_the_documented_output(page, needs_cluster, tmp_path):
    blocks = BLOCK_PATTERN.findall((Path(__file__).parents[1] / "docs" / page).read_text())
    assert any(expected for _, expected in blocks)
    script = "".join(f"{commands}printf '\\0'\n" for commands, _ in blocks)
    environment = {"PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}", "HOME": str(tmp_path)}
    with run_dev_cluster(tmp_path / ".cellswarm") if needs_cluster else contextlib.nullcontext():
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=tmp_path,
            env=environment,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        try:
            outputs = shell.communicate(timeout=300)[0].split("\0")[:-1]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    assert shell.returncode == 0
    for (commands, expected), output in zip(blocks, outputs, strict=True):
        assert not expected or output == expected, commands
