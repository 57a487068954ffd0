import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

/** Runs `cellswarm dev`, and returns the contents of its cluster.json with a `stop` function. */
export async function startCluster(nodeCount) {
  const directory = await mkdtemp(join(tmpdir(), "cellswarm-"));
  const commandArguments = ["dev", "--nodes", String(nodeCount), "--data-dir", directory];
  const child = spawn(process.env.CELLSWARM_BINARY, commandArguments, {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  const clusterFile = join(directory, "cluster.json");
  while (!existsSync(clusterFile)) {
    assert.equal(child.exitCode, null);
    await setTimeout(100);
  }
  async function stop() {
    child.kill();
    await exit;
    await rm(directory, { recursive: true });
  }
  return { ...JSON.parse(await readFile(clusterFile, "utf8")), stop };
}
