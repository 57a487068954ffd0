"""The dosers in the documentation, run by `cellswarm test`."""

import re
import subprocess
from pathlib import Path

import pytest
from dev_cluster import BINARY

TEST_SOURCE = """
import { TestCell, assert, test } from "cellswarm:test";

test("counts only what it pumps", () => {
  const doser = new TestCell("doser.ts");
  doser.call("dose", { milliliters: 50 });
  assert.throws(() => doser.call("dose", { milliliters: 1 }), "already running");
  assert.equal([doser.getState("total"), doser.getTimerDelay("stop")], [50, 5000]);
  doser.advanceTime(5000);
  doser.call("dose", { milliliters: 1 });
  assert.equal([doser.getState("total"), doser.getTimerDelay("stop")], [51, 100]);
});
"""


@pytest.mark.parametrize("page", ["README.md", "docs/cells.md"])
def test_refuses_a_dose_that_overlaps_another(page, tmp_path):
    text = (Path(__file__).parents[1] / page).read_text()
    (tmp_path / "doser.ts").write_text(re.search(r"```ts\n(.*?)```", text, re.DOTALL)[1])
    (tmp_path / "doser.test.ts").write_text(TEST_SOURCE)
    subprocess.run([BINARY, "test", tmp_path], check=True)


def test_documented_tests_pass_for_the_documented_doser(tmp_path):
    text = (Path(__file__).parents[1] / "docs/cells.md").read_text()
    doser_source, test_source, *_ = re.findall(r"```ts\n(.*?)```", text, re.DOTALL)
    (tmp_path / "doser.ts").write_text(doser_source)
    (tmp_path / "doser.test.ts").write_text(test_source)
    subprocess.run([BINARY, "test", tmp_path], check=True)
