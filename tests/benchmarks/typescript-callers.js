// The callers of clients.py for the TypeScript client. Reads its options from stdin, and prints the
// latencies in ms of each caller.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { json } from "node:stream/consumers";

import { Client } from "cellswarm-client";

const { url, token, cells, valueBytes, durationMs } = await json(process.stdin);
const client = new Client(url, token, { timeoutMs: 30_000 });
const key = "count";

async function runCaller(cell) {
  const latenciesMs = [];
  const deadline = performance.now() + durationMs;
  let value;
  while (performance.now() < deadline) {
    const startTime = performance.now();
    if (valueBytes) {
      value = randomBytes((valueBytes * 3) / 4).toString("base64url");
      assert.deepEqual(await client.call(cell, "put", { key, value }), { value });
    } else {
      value = latenciesMs.length + 1;
      assert.deepEqual(await client.call(cell, "add", { key, amount: 1 }), { value });
    }
    latenciesMs.push(performance.now() - startTime);
  }
  assert.deepEqual(await client.call(cell, "get", { key }), { value });
  return latenciesMs;
}

// Loads the implementation of `fetch` and opens the connections before the measurement.
await Promise.all(cells.map((cell) => client.call(cell, "get", { key })));
console.log(JSON.stringify(await Promise.all(cells.map(runCaller))));
