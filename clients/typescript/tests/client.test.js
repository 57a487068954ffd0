import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import * as cellswarm from "cellswarm-client";

import { startCluster } from "./cluster.js";

const { Client } = cellswarm;
let cluster, client;

before(async () => {
  cluster = await startCluster(5);
  const urls = cluster.nodes.map((node) => node.url);
  const source = await readFile(new URL("../../test-cell.js", import.meta.url));
  await new Client(urls, cluster.token, { timeoutMs: 60_000 }).deployType("counter", source);
  client = new Client(urls, cluster.token);
});
after(() => cluster?.stop());

async function serveMock(context, handleRequest) {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

async function takeNotifications(subscription, count) {
  const notifications = [];
  for await (const notification of subscription) {
    if (notifications.push(notification) === count) break;
  }
  return notifications;
}

test("queries cells and streams their current values", async () => {
  for (const amount of [1, 2, 3, 4]) await client.call(`counter/queried &${amount}`, "add", amount);
  const result = await client.queryCells("counter/queried &*", "total", { where: "> 2" });
  assert.deepEqual([result.cells.map((row) => row.value), result.isComplete], [[3, 4], true]);

  const takeValues = async (subscription, count) =>
    (await takeNotifications(subscription, count)).map((event) => event.parseJson());
  const pattern = await client.subscribeToPattern("counter/queried &*", { current: true });
  assert.deepEqual((await takeValues(pattern, 4)).sort(), [1, 2, 3, 4]);
  const cell = await client.subscribeToEvents("counter/queried &1", undefined, { current: true });
  await client.call("counter/queried &1", "add", 5);
  assert.deepEqual(await takeValues(cell, 2), [1, 6]);
});

test("reads the history of a series", async () => {
  for (const amount of [1, 2, 6]) await client.call("counter/sampled &", "add", amount);
  assert.deepEqual(await client.listSeries("counter/sampled &"), ["amount"]);
  const options = { since: "1h", interval: "36500d" };
  const [sample] = (await client.readHistory("counter/sampled &", "amount", options)).samples;
  assert.deepEqual([sample.timeMs, sample.minimum, sample.mean, sample.maximum], [0, 1, 3, 6]);
  await assert.rejects(client.readHistory("counter/sampled &", "total"), cellswarm.NotFoundError);
});

test("waits for a deferred reply", async () => {
  const callMethod = (options) => client.call("counter/deferring", "replyLater", options);
  assert.equal(await callMethod({ delayMs: 300 }), "answered");
  await assert.rejects(
    callMethod({ delayMs: 60_000, expiresInMs: 100 }),
    cellswarm.ReplyExpiredError,
  );
});

test("resets a sender, and lists clients and audit entries", async () => {
  for (const payload of ["1", "2"]) {
    const id = { sender: "a/b", sequence: 7 };
    await client.sendMessage({ cell: "counter/reset", method: "add", payload, id });
    assert.equal((await client.resetSender("counter/reset", "a/b")).highest_sequence, 7);
  }
  assert.equal(await client.call("counter/reset", "add", 0), 3);
  assert.deepEqual(await client.listClients({ offline: true }), { clients: [], isComplete: true });
  await assert.rejects(client.deleteClient("absent &?"), { code: "not_found" });
  const { entries } = await client.listAuditEntries({ since: "1h", search: "client" });
  const targets = entries.map((entry) => entry.target);
  assert.deepEqual(targets, ["absent &?", "counter/reset", "counter/reset"]);
});

test("concurrent calls each take effect once", async () => {
  const expected = Array.from({ length: 40 }, (_, index) => index + 1);
  const totals = await Promise.all(expected.map(() => client.call("counter/bed 1?#%é", "add", 1)));
  assert.deepEqual(
    totals.toSorted((left, right) => left - right),
    expected,
  );
});

test("errors have types", async () => {
  await assert.rejects(client.call("counter/errors", "fail"), {
    name: "HandlerError",
    message: /tank is empty/,
  });
  await assert.rejects(client.call("missing/errors", "add", 1), cellswarm.NotFoundError);
  await assert.rejects(
    new Client(cluster.nodes[0].url, "wrong").getJson("/v1/members"),
    cellswarm.AuthorizationError,
  );
  const message = { cell: "counter/errors", method: "add", id: { sender: "sensor", sequence: 7n } };
  await client.sendMessage({ ...message, payload: "1" });
  await assert.rejects(client.sendMessage({ ...message, payload: "2" }), cellswarm.SequenceError);
});

test("unsafe arguments are refused", async () => {
  assert.throws(() => new Client("http://board.invalid:7480", "token"), /clear text/);
  await assert.rejects(client.call("counter/..", "add", 1), /TYPE\/NAME/);
  await assert.rejects(client.call("counter/a", "add", { dose: NaN }), /NaN at key "dose"/);
});

test("a message with lost replies takes effect once", async (context) => {
  const url = await serveMock(context, async (request, response) => {
    const { method, headers } = request;
    const body = method === "POST" ? await buffer(request) : undefined;
    const text = await (
      await fetch(cluster.nodes[0].url + request.url, { method, headers, body })
    ).text();
    if (method === "GET") response.end(text);
    else response.destroy();
  });
  const lossyClient = new Client(url, cluster.token, { timeoutMs: 3000 });
  const error = await lossyClient.call("counter/lost", "add", 5).catch((error) => error);
  assert.ok(error instanceof cellswarm.OutcomeUnknownError);
  const reply = await client.sendMessage(error.pendingMessage);
  assert.deepEqual([new TextDecoder().decode(reply.body), reply.isDuplicate], ["5", true]);
});

test("calls and events continue while the host is paused", async (context) => {
  const { host } = await client.callWithBytes("counter/paused", "add", "1");
  const nodes = cluster.nodes.toSorted(
    (left, right) => (right.name === host) - (left.name === host),
  );
  const hostClient = new Client(
    nodes.map((node) => node.url),
    cluster.token,
  );
  const subscription = await hostClient.subscribeToEvents("counter/paused");
  process.kill(nodes[0].pid, "SIGSTOP");
  context.after(() => process.kill(nodes[0].pid, "SIGCONT"));
  assert.equal(await hostClient.call("counter/paused", "add", 1), 2);
  assert.equal(await hostClient.call("counter/paused", "add", 1), 3);
  const events = await takeNotifications(subscription, 2);
  assert.deepEqual(
    events.map((event) => event.parseJson()),
    [2, 3],
  );
});

test("a pattern subscription repeats nothing after a reconnection", async () => {
  const subscription = await client.subscribeToPattern("counter/bed &*", { event: "total" });
  await client.call("counter/bed &1", "add", 1);
  const [first] = await takeNotifications(subscription, 1);
  await client.call("counter/bed &1", "publish", { count: 1, text: "another name" });
  await client.call("counter/unmatched", "add", 9);
  await client.call("counter/bed &1", "add", 1);
  await client.call("counter/bed &2", "add", 5);
  const events = [first, ...(await takeNotifications(subscription, 2))];
  assert.deepEqual(events.map((event) => [event.cell, event.parseJson()]).toSorted(), [
    ["counter/bed &1", 1],
    ["counter/bed &1", 2],
    ["counter/bed &2", 5],
  ]);
  assert.ok(Math.abs(first.time - Date.now()) < 60_000);
});

test("events have their fallback and lifetime", async () => {
  for (const fallback of ["OFF", "", "two\nlines"]) {
    const [cell, expected] = [
      `counter/relay-${fallback.length}`,
      new TextEncoder().encode(fallback),
    ];
    const subscriptions = [
      await client.subscribeToEvents(cell),
      await client.subscribeToPattern(`${cell}*`),
    ];
    await client.call(cell, "switchOn", { expiresInMs: 60_000, fallback });
    for (const subscription of subscriptions) {
      const [event] = await takeNotifications(subscription, 1);
      assert.deepEqual([event.fallback, event.isFallback], [expected, false]);
      assert.ok(event.expiresInMs > 30_000 && event.expiresInMs <= 60_000);
    }
    await client.call(cell, "switchOn", { expiresInMs: 0, fallback });
    for (const subscription of subscriptions) {
      const [event] = await takeNotifications(subscription, 1);
      assert.deepEqual(
        [event.payload, event.isFallback, event.expiresInMs],
        [expected, true, undefined],
      );
    }
  }
});

test("a subscription reports a gap", async () => {
  for (const count of [200, 200])
    await client.call("counter/gap", "publish", { count, text: "a\u2028b" });
  const [gap, event] = await takeNotifications(
    await client.subscribeToEvents("counter/gap", "0-0-0"),
    2,
  );
  assert.deepEqual([gap.kind, event.parseJson()], ["gap", "a\u2028b"]);
});

test("a subscription drops stale events and reports unavailability", async (context) => {
  const tokens = ["0-9-0", "0-9-0", "0-8-5", "0-10-0", "1-1-0", "0-11-0"];
  const bodies = [
    tokens.map((token) => `id: ${token}\nevent: raw;base64\ndata: /w==\n\n`).join(""),
  ];
  const url = await serveMock(context, (_, response) =>
    bodies.length ? response.end(bodies.pop()) : response.destroy(),
  );
  const subscription = await new Client(url, "token", { timeoutMs: 1000 }).subscribeToEvents(
    "a/b",
    "0-1-0",
  );
  const events = await takeNotifications(subscription, 3);
  assert.deepEqual(
    events.map(({ token, name, payload }) => [token, name, ...payload]),
    ["0-9-0", "0-10-0", "1-1-0"].map((token) => [token, "raw", 255]),
  );
  await assert.rejects(takeNotifications(subscription, 1), cellswarm.UnavailableError);
});

test("a fast local clock does not count toward the expiry", async (context) => {
  const cell = "counter/slewed";
  const subscription = await client.subscribeToEvents(cell);
  const readClock = performance.now.bind(performance);
  context.mock.method(performance, "now", () => readClock() + 120_000);
  await client.call(cell, "switchOn", { expiresInMs: 60_000, fallback: "OFF" });
  const [event] = await takeNotifications(subscription, 1);
  assert.equal(event.isFallback, false);
});

test("a stall before the response counts toward the expiry", async (context) => {
  const url = await serveMock(context, async (request, response) => {
    if (request.url === "/healthz") return response.end();
    await setTimeout(300);
    response.end(": 0\nid: 0-1-0\nevent: pump\nexpires_in_ms: 200\nfallback: OFF\ndata: ON\n\n");
  });
  const subscription = await new Client(url, "token").subscribeToEvents("a/b", "0-0-0");
  const [event] = await takeNotifications(subscription, 1);
  assert.equal(event.isFallback, true);
});

test("time in buffers counts toward the expiry", async () => {
  const cell = "counter/busy";
  const subscriptions = [
    await client.subscribeToEvents(cell),
    await client.subscribeToPattern(cell),
  ];
  await client.call(cell, "switchOn", { expiresInMs: 1000 });
  await client.call(cell, "switchOn", { expiresInMs: 1000, fallback: "OFF" });
  await client.call(cell, "switchOn", { expiresInMs: 60_000, fallback: "OFF" });
  await setTimeout(2000);
  for (const subscription of subscriptions) {
    const [gap, fallback, event] = await takeNotifications(subscription, 3);
    assert.equal(gap.kind, "gap");
    assert.deepEqual(
      [fallback, event].map(({ payload, isFallback }) => [
        new TextDecoder().decode(payload),
        isFallback,
      ]),
      [
        ["OFF", true],
        ["ON", false],
      ],
    );
    assert.ok(event.expiresInMs > 30_000 && event.expiresInMs < 58_500);
  }
});

test("an outcome stays unknown until the cell settles it", async (context) => {
  const codes = ["overloaded", "unauthorized", "unknown_type", "sequence_expired", "handler_error"];
  let message = { cell: "a/b", method: "add", payload: "1", id: { sender: "sensor", sequence: 1 } };
  for (const code of codes) {
    const body = JSON.stringify({ error: code, message: "", retry_after_ms: 60_000 });
    const url = await serveMock(context, (_, response) => response.writeHead(400).end(body));
    const error = await new Client(url, "token").sendMessage(message).catch((error) => error);
    const expectedName = code === "handler_error" ? "HandlerError" : "OutcomeUnknownError";
    assert.deepEqual([error.name, error.code], [expectedName, code]);
    message = error.pendingMessage;
  }
});

test("an unanswered deployment has an unknown outcome", async (context) => {
  const url = await serveMock(context, (_, response) => response.destroy());
  const mockClient = new Client(url, "token", { timeoutMs: 500 });
  await assert.rejects(mockClient.deployType("a", "{}"), { name: "OutcomeUnknownError" });
  await assert.rejects(mockClient.getJson("/v1/members"), { name: "UnavailableError" });
});

test("a first attempt is no duplicate, and a reply that is not JSON is an error", async (context) => {
  const url = await serveMock(context, ({ method }, response) =>
    response
      .writeHead(200, { "Cell-Duplicate": "true" })
      .end(method === "GET" ? '{"version":0}' : "ON"),
  );
  const mockClient = new Client(url, "token");
  assert.equal((await mockClient.callWithBytes("a/b", "add", "1")).isDuplicate, false);
  await assert.rejects(mockClient.call("a/b", "add", 1), cellswarm.InvalidReplyError);
});

test("each silent URL costs one second", async (context) => {
  const silentUrls = await Promise.all([1, 2, 3, 4].map(() => serveMock(context, () => {})));
  const urls = [...silentUrls, ...cluster.nodes.map((node) => node.url)];
  const silentClient = new Client(urls, cluster.token, { timeoutMs: 7000 });
  assert.equal(await silentClient.call("counter/silent", "add", 1), 1);
});
