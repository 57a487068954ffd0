// Drives the dashboard in Chromium, over HTTPS.
// If SCREENSHOT_DIRECTORY is set, it saves each page there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { connect } from "node:net";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client } from "cellswarm-client";
import { chromium } from "playwright-core";

import { startCluster } from "../../../../clients/typescript/tests/cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const DOSER_SOURCE = `export const readOnly = ["count"];
export default {
  dose(cell: Cell, { milliliters }: { milliliters: number }) {
    cell.state.put("count", (cell.state.get("count") ?? 0) + 1);
    cell.log("dosed", milliliters);
    return cell.name + " dose " + cell.state.get("count");
  },
  count: (cell: Cell) => cell.state.get("count") ?? 0,
  fail() { throw new Error("the tank is empty"); },
};`;
const RELAY_SOURCE = `export const readOnly = ["isOn"];
export default {
  start(cell) { cell.state.put("on", true); return "started"; },
  stop(cell) { cell.state.put("on", false); cell.emitText("power", "OFF"); return "stopped"; },
  isOn: (cell) => cell.state.get("on"),
  pulse(cell, options) { cell.emitText("power", "ON", options); },
  arm(cell) { cell.setTimer("jam", { delayMs: 0, retry: "always" }); },
  jam() { throw new Error("the relay is jammed"); },
  refuse() { throw new Error("refused"); },
};`;
const BED_SOURCE = `export default {
  record(cell, ph) { cell.state.put("reading", { ph }); cell.recordSample("ph", ph); },
  store(cell, text) { cell.state.put("reading", text); },
};`;
const pageErrors = [];
let cluster, client, browser, page;

/** Returns a home directory whose certificate store trusts the swarm's CA. */
function createTrustingHome() {
  const { command, data_dir: dataDirectory } = cluster.nodes[0];
  const keyFile = /--key-file[= ](\S+)/.exec(command.join(" "))[1];
  const exportArguments = ["key", "export-ca", "--key-file", keyFile];
  const input = execFileSync(process.env.CELLSWARM_BINARY, exportArguments);
  const home = `${dataDirectory}-browser`;
  mkdirSync(`${home}/.pki/nssdb`, { recursive: true });
  const storeArguments = ["-d", `sql:${home}/.pki/nssdb`, "-A", "-t", "C,,", "-n", "cellswarm"];
  execFileSync("certutil", [...storeArguments, "-a"], { input });
  return home;
}

before(async () => {
  cluster = await startCluster(5);
  client = new Client(cluster.nodes[0].url, cluster.token, { timeoutMs: 30_000 });
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, env: { HOME: createTrustingHome() } });
  page = await browser.newPage();
  page.on("pageerror", (error) => pageErrors.push(error));
  const origins = cluster.nodes.map((node) => node.url.replace("http:", "https:"));
  page.on("request", (request) => assert.ok(origins.includes(new URL(request.url()).origin)));
  await page.goto(origins[0]);
  await client.deployType("doser", DOSER_SOURCE);
  await client.deployType("relay", RELAY_SOURCE);
  await client.deployType("bed", BED_SOURCE);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
  assert.deepEqual(pageErrors, []);
});

function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).waitFor();
}

async function submitField(label, text) {
  await page.getByLabel(label, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

async function openDoser(name) {
  await submitField("Cell", name);
  await waitForText("#cell-name", name.trim());
  await page.getByLabel("Method").fill("dose");
  await page.getByLabel("Payload").fill('{"milliliters": 5}');
}

function getButton(name) {
  return page.getByRole("button", { name, exact: true });
}

async function dropReply(route) {
  await route.fetch({ url: route.request().url().replace("https:", "http:") });
  await route.abort();
}

/** Waits until a further Send of an unchanged form is no double press. */
function waitForSeparatePress() {
  return setTimeout(1100);
}

function openLink(name) {
  return page.getByRole("link", { name, exact: true }).click();
}

function waitForScroll(minPixels) {
  return page.waitForFunction((pixels) => globalThis.scrollY > pixels, minPixels);
}

function listColumn(selector, number) {
  return page.locator(`${selector} td:nth-child(${number})`).allInnerTexts();
}

async function sendRequest(method, path, body) {
  const headers = { Authorization: `Bearer ${cluster.token}`, "Content-Type": "application/json" };
  const response = await fetch(cluster.nodes[0].url + path, { method, headers, body });
  assert.ok(response.ok, path);
  return response.json();
}

async function signIn(token) {
  await getButton("Sign out").click();
  await submitField("Token", token);
}

/** Returns the socket of an MQTT 3.1.1 client with a clean session. */
async function connectDevice(clientId) {
  const strings = [clientId, "device", cluster.token].map((text) => [
    0,
    text.length,
    ...Buffer.from(text),
  ]);
  const body = [0, 4, ...Buffer.from("MQTT"), 4, 0xc2, 0, 0, ...strings.flat()];
  const socket = connect(cluster.nodes[1].mqtt.split(":")[1], "127.0.0.1");
  socket.write(Buffer.from([0x10, body.length, ...body]));
  await once(socket, "data");
  return socket;
}

function openOverview() {
  return page.getByRole("link", { name: "cellswarm" }).click();
}

async function assertFitsPhone() {
  const size = page.viewportSize();
  await page.setViewportSize({ width: 320, height: 600 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 320);
  await page.setViewportSize(size);
}

async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (!directory) return;
  const size = page.viewportSize();
  await page.screenshot({ path: `${directory}/${name}.png`, fullPage: true });
  await page.setViewportSize({ width: 375, height: 700 });
  await setTimeout(200);
  await page.screenshot({ path: `${directory}/${name}-phone.png` });
  await page.setViewportSize(size);
}

test("only a valid token signs in", async () => {
  await submitField("Token", `“${cluster.token}”`);
  await waitForText("#error", "the token has a space, a curly quote");
  await submitField("Token", "wrong");
  await waitForText("#error", /unauthorized(?!.*curly)/);
  await submitField("Token", cluster.token);
  await waitForText("#summary", "5 / 5");
  assert.equal(await page.locator(".node").count(), 5);
});

test("the cell page calls a cell and shows names and state as text", async () => {
  const source = `export default { store(cell, text) {
    cell.state.put(text, text); cell.emit("stored", text); cell.setTimer("store", { delayMs: 1e6 });
    return text;
  } }`;
  await client.deployType("note", source);
  await submitField("Cell", `note/${MARKUP}`);
  await page.getByLabel("Method").fill("store");
  await submitField("Payload", JSON.stringify(MARKUP));
  for (const selector of ["#cell-name", "#reply", "#state", "#events"])
    await waitForText(selector, MARKUP);
  await waitForText("#timers", "store");
  assert.equal(await page.locator("#replicas tr").count(), 6);
  assert.equal(await page.locator("img").count(), 0);
  await saveScreenshot("cell");
  await assertFitsPhone();
});

test("a double click doses once, and a new message doses again", async () => {
  await openDoser("doser/acid");
  await waitForText("#state", "does not exist");
  await waitForText("#methods", "milliliters: number");
  await getButton("Send").dblclick();
  await waitForText("#reply", "dose 1");
  // This is the second click of a double click that is slower than the reply.
  await getButton("Send").dispatchEvent("click", { detail: 2 });
  assert.match(await page.locator("#reply").innerText(), /dose 1/);
  assert.equal(await client.call("doser/acid", "count"), 1);
  await waitForSeparatePress();
  await getButton("Send").click();
  await waitForText("#reply", "dose 2");
  await waitForText("#logs", /\d{4}-\d\d-\d\d.*dosed 5/);
});

test("a retry after a lost reply and a reload doses once", async () => {
  await openDoser("doser/base");
  await page.route("**/dose", dropReply, { times: 1 });
  await getButton("Send").click();
  await waitForText("#reply-note", "outcome is unknown");
  await page.reload();
  await openDoser("doser/base");
  await getButton("Retry").click();
  await waitForText("#reply-note", "did not run again");
  assert.equal(await client.call("doser/base", "count"), 1);
});

test("two taps on Retry dose once at every width", async () => {
  for (const width of [375, 700, 1000, 1280]) {
    await page.setViewportSize({ width, height: 720 });
    await openDoser(`doser/retry-${width}`);
    await page.route("**/dose", dropReply, { times: 1 });
    await getButton("Send").click();
    await getButton("Retry").hover();
    await waitForSeparatePress();
    const { x, y, width: buttonWidth, height } = await getButton("Retry").boundingBox();
    const tapRetry = () => page.mouse.click(x + buttonWidth / 2, y + height / 2);
    await tapRetry();
    await waitForText("#reply-note", "did not run again");
    await tapRetry();
    assert.match(await page.locator("#reply").innerText(), /dose 1/);
    assert.equal(await client.call(`doser/retry-${width}`, "count"), 1);
  }
  await openDoser("doser/base");
});

test("a name is trimmed, and a late reply stays off another cell's page", async () => {
  const heldRoute = new Promise((resolve) => page.route("**/dose", resolve, { times: 1 }));
  await getButton("Send").click();
  const route = await heldRoute;
  await openDoser("doser/acid ");
  await route.fulfill({ body: "late reply" });
  await waitForText("#state", "count2");
  await setTimeout(200);
  assert.equal(await page.locator("#reply").innerText(), "");
});

test("two presses of any kind dose once", async () => {
  await openDoser("doser/twice");
  const paths = [];
  const recordPath = (request) => paths.push(new URL(request.url()).pathname);
  page.on("request", recordPath);
  // The events have the times of a double press, however slow the reply is.
  const pressSend = (timeStamp, clickCount = 0) =>
    getButton("Send").evaluate(
      (button, [value, detail]) => {
        const { MouseEvent } = button.ownerDocument.defaultView;
        const event = new MouseEvent("click", { cancelable: true, detail });
        button.dispatchEvent(Object.defineProperty(event, "timeStamp", { value }));
      },
      [timeStamp, clickCount],
    );
  await pressSend(1000);
  await waitForText("#reply", "dose 1");
  await pressSend(1100);
  await pressSend(1600, 1);
  await pressSend(2300, 1);
  assert.match(await page.locator("#reply").innerText(), /dose 1/);
  await pressSend(3400);
  await waitForText("#reply", "dose 2");
  page.off("request", recordPath);
  assert.equal(paths.filter((path) => path.endsWith("/dose")).length, 2);
});

test("a key prefix does not hide the state of the next cell", async () => {
  await page.getByLabel("Key prefix").fill("absent");
  await waitForText("#state", "None");
  await openDoser("doser/acid");
  await waitForText("#state", "count");
});

test("a Send during another message is reported as not sent", async () => {
  await openDoser("doser/pending");
  let routing;
  const heldRoute = new Promise((resolve) => {
    routing = page.route("**/dose", resolve, { times: 1 });
  });
  await routing;
  await getButton("Send").click();
  const route = await heldRoute;
  await submitField("Method", "count");
  await waitForText("#reply-note", "Not sent: count");
  await route.continue();
  await waitForText("#reply", "dose 1");
  await waitForText("#reply-note", "Not sent: count");
});

test("a tab closes its streams when it is hidden, and resumes them", async () => {
  const response = page.waitForResponse("**/doser/hidden/logs");
  await client.call("doser/hidden", "dose", { milliliters: 1 });
  await openDoser("doser/hidden");
  const request = (await response).request();
  const closing = page.waitForEvent("requestfailed", (failedRequest) => failedRequest === request);
  await page.evaluate(
    'void Object.defineProperty(document, "hidden", { value: true, configurable: true })',
  );
  await closing;
  await page.evaluate("delete document.hidden");
  await client.call("doser/hidden", "dose", { milliliters: 77 });
  await waitForText("#logs", "dosed 77");
});

test("the cell page is current although its token may not list the methods", async () => {
  const json = { error: "forbidden", message: "the token covers one cell" };
  await page.route("**/deployments", (route) => route.fulfill({ status: 403, json }), { times: 1 });
  await openDoser("doser/narrow");
  await waitForText("#methods", "may not list");
  await page.locator("body:not(.stale)").waitFor();
});

test("an unknown outcome outlasts a failed Send and a refused Retry", async () => {
  await openDoser("doser/unknown");
  await page.route("**/dose", dropReply, { times: 1 });
  await getButton("Send").click();
  await waitForText("#reply-note", "outcome is unknown");
  await page.route("**/version", (route) => route.abort(), { times: 1 });
  await waitForSeparatePress();
  await getButton("Send").click();
  await waitForText("#reply-note", /was not sent.*outcome is unknown/);
  const json = { error: "forbidden", message: "scripted" };
  await page.route("**/dose", (route) => route.fulfill({ status: 403, json }), { times: 1 });
  await getButton("Retry").click();
  await waitForText("#reply", "forbidden");
  await getButton("Retry").click();
  await waitForText("#reply-note", "did not run again");
  assert.equal(await client.call("doser/unknown", "count"), 1);
});

test("a message runs after its page is left, and a reload reports it as not sent", async () => {
  const sendAndHold = async () => {
    await openDoser("doser/left");
    const heldRoute = new Promise((resolve) => page.route("**/version", resolve, { times: 1 }));
    await getButton("Send").click();
    return heldRoute;
  };
  const route = await sendAndHold();
  await openDoser("doser/other");
  await route.continue();
  await openDoser("doser/left");
  await waitForText("#reply", "dose 1");
  await sendAndHold();
  await page.reload();
  await waitForText("#reply-note", "was not sent");
  assert.equal(await client.call("doser/left", "count"), 1);
});

test("a replaced event and a deleted cell are shown as such", async () => {
  await client.call("relay/replaced", "pulse", { expiresInMs: 60_000, fallback: "OFF" });
  await submitField("Cell", "relay/replaced");
  await waitForText("#events", "then OFF");
  await client.call("relay/replaced", "stop");
  await waitForText("#events", "ONreplaced");
  const headers = { Authorization: `Bearer ${cluster.token}` };
  await fetch(`${cluster.nodes[0].url}/v1/cells/relay/replaced`, { method: "DELETE", headers });
  await waitForText("#state", "was deleted");
});

test("a repeated search is current, and the list continues through another node", async () => {
  await page.getByLabel("Cell", { exact: true }).fill("later");
  await getButton("List cells").click();
  await waitForText("#cell-list-status", /^0 cells\.$/);
  await client.call("relay/later", "stop");
  await getButton("List cells").click();
  await waitForText("#cell-names", "relay/later");
  await page.reload();
  await waitForText("#cell-names", "relay/later");
  process.kill(cluster.nodes[0].pid, "SIGSTOP");
  try {
    await waitForText("#origin", "Connected through https://");
  } finally {
    process.kill(cluster.nodes[0].pid, "SIGCONT");
  }
  await page.reload();
});

test("cells are found by a part of their name", async () => {
  await page.getByLabel("Cell", { exact: true }).fill("cid");
  await getButton("List cells").click();
  await waitForText("#cell-names", "doser/acid");
  assert.deepEqual(await page.locator("#cell-names a").allInnerTexts(), ["doser/acid"]);
});

test("the table of values is filtered and sorted, and its address can be reloaded", async () => {
  const record = (_, index) => client.call(`bed/${index}`, "record", (500 + index) / 100);
  await Promise.all(Array.from({ length: 250 }, record));
  await client.call("bed/text", "store", MARKUP);
  await openLink("Values");
  await page.getByLabel("Cells").fill("bed/*");
  await submitField("State key", "reading");
  await waitForText("#values-status", "251 matching cells");
  await getButton("Show more (51 remain)").click();
  await waitForText("#values-table", MARKUP);
  await page.getByLabel("Field").fill("/ph");
  await submitField("Condition", "> 7.455");
  await waitForText("#values-status", "4 matching cells");
  await page.reload();
  await getButton("Value").click();
  await getButton("Value").click();
  assert.deepEqual(await listColumn("#values-table", 2), ["7.49", "7.48", "7.47", "7.46"]);
  assert.equal(await page.title(), "Values · cellswarm");
  await saveScreenshot("values");
  await assertFitsPhone();
  await submitField("Condition", "above 7");
  await waitForText("#values-status", "invalid_request");
  await page.locator("body:not(.stale)").waitFor();
});

test("a search counts its cells, starts with the exact name, and survives Back", async () => {
  await page.setViewportSize({ width: 375, height: 600 });
  await page.getByLabel("Cell", { exact: true }).fill("bed/");
  await getButton("List cells").click();
  await waitForText("#cell-list-status", /^251 cells\.$/);
  await getButton("Show more (51 remain)").click();
  await openLink("bed/249");
  await waitForText("#state", "7.49");
  assert.deepEqual(
    [await page.evaluate("scrollY"), await page.title()],
    [0, "bed/249 · cellswarm"],
  );
  await page.goBack();
  await waitForText("#cell-names", "bed/249");
  await waitForScroll(1000);
  await page.setViewportSize({ width: 1280, height: 720 });

  // The pages of a large site end before they reach the exact name.
  const cells = Array.from({ length: 5000 }, (_, index) => `bed/17-${index}`);
  await page.route("**/v1/cells?*", (route) => route.fulfill({ json: { cells, next: "9" } }), {
    times: 1,
  });
  await page.getByLabel("Cell", { exact: true }).fill("17");
  await getButton("List cells").click();
  await waitForText("#cell-list-status", "5,001 cells. More cells match");
  assert.equal((await listColumn("#cell-names", 1))[0], "bed/17");
});

test("the cell page plots a series in the site's time zone", async () => {
  await sendRequest("PUT", "/v1/time/zone", JSON.stringify({ zone: "Asia/Kathmandu" }));
  await page.reload();
  await submitField("Cell", "bed/100");
  await waitForText("#history-sample", "GMT+5:45: mean 6, from 6 to 6, n = 1");
  const samples = Array.from({ length: 288 }, (_, index) => {
    const mean = 6.1 + (index % 60) / 150 + Math.sin(index) / 50;
    const time_ms = Date.now() - (288 - index) * 300_000;
    return {
      time_ms,
      mean,
      minimum: mean - 0.05,
      maximum: mean + 0.08,
      count: 30,
      is_time_verified: true,
    };
  }).toSpliced(100, 20);
  const json = { interval_ms: 300_000, samples };
  await page.route("**/history/ph?since=1d", (route) => route.fulfill({ json }));
  await page.getByLabel("Range").selectOption("1d");
  await waitForText("#history-sample", "n = 30");
  assert.equal(await page.locator("#history-plot polyline").count(), 2);
  await page.locator("#history-plot").hover({ position: { x: 20, y: 50 } });
  await waitForText("#history-sample", "mean 6.1, from 6.05 to 6.18");
  await saveScreenshot("history");
  await assertFitsPhone();
  await submitField("Cell", "bed/text");
  await waitForText("#state", MARKUP);
  assert.ok(await page.locator("#history").isHidden());
});

test("a plot has exact numbers within its bounds, and never those of another cell", async () => {
  for (const total of [123456789, 123456791]) await client.call("bed/total", "record", total);
  await submitField("Cell", "bed/total");
  await page.getByLabel("Range").selectOption("30d");
  await waitForText("#history-sample", "to 123,456,791");
  const offsets = await page
    .locator("#history-plot text")
    .evaluateAll((labels) => labels.map((label) => label.getBBox().x));
  assert.ok(Math.min(...offsets) >= 0, `a label starts at ${Math.min(...offsets)}`);
  const request = page.waitForRequest("**/bed/100/history/ph?*");
  await page.route("**/bed/100/history/ph?*", () => {}, { times: 1 });
  await submitField("Cell", "bed/100");
  await request;
  assert.doesNotMatch(await page.locator("#history").innerText(), /123,45/);
});

test("the table of values has exact integers, and shows a page before the next", async () => {
  await sendRequest("POST", "/v1/cells/kv/exact/put", '{"key":"id","value":9007199254740993}');
  const openValues = (cells) =>
    page.goto(new URL(`#page=values&key=id&cells=${cells}`, page.url()).href);
  await openValues("kv/exact");
  await waitForText("#values-table", "9007199254740993");
  await openValues("kv/exact/typo");
  await waitForText("#values-status", "must be a valid TYPE/NAME");
  const cells = [{ cell: "bed/first", value: 7 }];
  const json = { cells, unavailable_count: 3, is_complete: false, next: "9" };
  await page.route("**/v1/state?*after=9", () => {}, { times: 1 });
  await page.route("**/v1/state?*10000", (route) => route.fulfill({ json }), { times: 1 });
  await openValues("bed");
  await waitForText("#values-status", /1 matching cell.*Loading more.*3 cells did not answer/);
  await waitForText("#values-table", "bed/first7");
});

test("a malformed cell name is searched, and a log line in base64 is marked", async () => {
  for (const name of ["bed/1/state", "bed/..", "../status"]) {
    await page.goto(new URL(`#cell=${name}`, page.url()).href);
    await waitForText("body:not(.stale) #cell-list", `"${name}" 0 cells.`);
  }
  await client.deployType("modem", 'export default { run(cell) { cell.log("AT\\rOK"); } }');
  await client.call("modem/a", "run");
  await submitField("Cell", "modem/a");
  await waitForText("#logs", "(base64)QVQNT0s=");
});

test("the devices are listed with the offline ones first", async () => {
  const sockets = await Promise.all(["probe-1", "probe-2", MARKUP].map(connectDevice));
  await once(sockets[1].end(), "close");
  await openLink("Devices");
  await waitForText("#devices-status", "3 devices, 1 offline");
  assert.deepEqual(await listColumn("#devices-table", 1), ["probe-2", MARKUP, "probe-1"]);
  await saveScreenshot("devices");
  await assertFitsPhone();
  await page.getByLabel("Only offline").check();
  await waitForText("#devices-status", "1 device, 1 offline");
  for (const socket of sockets) socket.destroy();
});

test("the audit log has a call from the page, whose error does not look like a reply", async () => {
  await submitField("Cell", "bed/7");
  await submitField("Method", "absent");
  await waitForText("#reply.error", "unknown_method");
  await page.getByLabel("Method").fill("store");
  await submitField("Payload", JSON.stringify("x".repeat(3000) + "end"));
  await waitForText("#reply:not(.error)", "null");
  await waitForText("#state", "xend");
  await openLink("Audit log");
  await waitForText("#audit-table", "time zone");
  await waitForText("#audit-table", /doser\/baseduplicate(\w{16}).*doser\/baseok\1/);
  await saveScreenshot("audit");
  await assertFitsPhone();
  await submitField("Action or target", "bed/7");
  await waitForText("#audit-status", "1 action at");
  await waitForText("#audit-table", "call storebed/7ok");
});

test("an event leads to the operator's call that caused it", async () => {
  await submitField("Cell", "relay/traced");
  await submitField("Method", "stop");
  await openLink("power");
  await waitForText("#audit-status", "1 action at");
  await waitForText("#audit-table", "call stoprelay/traced");
});

test("a canary is listed with its failures, and its cells with its methods", async () => {
  const source = BED_SOURCE.replace("store(", "jam() { throw new Error('jammed'); }, store(");
  await sendRequest("PUT", "/v1/types/bed/canary?cells=bed/24*", source);
  await client.call("bed/24", "record", 6);
  await assert.rejects(client.call("bed/24", "jam"));
  await submitField("Cell", "bed/24");
  await waitForText("#methods", "jam");
  await submitField("Cell", "bed/3");
  await waitForText("#methods", /^(?!.*jam).*record/);
  await openLink("Types");
  await waitForText("#types-table tr", /canary: bed\/24\*.*21$/);
  await saveScreenshot("types");
  await assertFitsPhone();
  await sendRequest("DELETE", "/v1/cells/bed/24");
  await openLink("Audit log");
  await waitForText("#audit-table", "deploy canary cells=bed/24*");
});

test("a narrow token and a mistyped type get a reason, and no stale page", async () => {
  const grant = { name: "narrow", scopes: ["read"], cells: ["bed/1"] };
  await signIn((await sendRequest("POST", "/v1/tokens", JSON.stringify(grant))).token);
  await waitForText("body:not(.stale) #audit-status", "forbidden");
  assert.doesNotMatch(await page.locator("body").textContent(), /call store/);
  await submitField("Cell", "bed/2");
  await waitForText("body:not(.stale) #state", "does not cover the cell");
  await signIn(cluster.token);
  await submitField("Cell", "bedd/1");
  await waitForText("body:not(.stale) #state", "is not deployed");
});

test("the cell page is current while the catalog has no majority", async () => {
  const json = { error: "unavailable", message: "the catalog has no majority" };
  await page.route("**/kv/deployments", (route) => route.fulfill({ status: 500, json }));
  await client.call("kv/working", "put", { key: "a", value: 1 });
  await submitField("Cell", "kv/working");
  await waitForText("body:not(.stale) #methods", "no majority");
  await page.unroute("**/kv/deployments");
  await waitForText("#methods", "putnot declared");
});

test("Send works beside four other visible windows", async () => {
  const context = await browser.newContext();
  const windows = [];
  for (let index = 0; index < 5; index++) {
    const window = await context.newPage();
    await window.addInitScript(`sessionStorage.setItem("cellswarm-token", "${cluster.token}");
      document.hasFocus = () => ${index === 4};`);
    await client.call(`doser/window-${index}`, "dose", { milliliters: 1 });
    await window.goto(`${new URL(page.url()).origin}/#cell=doser/window-${index}`);
    await window.locator("#logs", { hasText: "dosed 1" }).waitFor();
    windows.push(window);
  }
  await windows[4].getByLabel("Method").fill("count");
  await windows[4].keyboard.press("Enter");
  await windows[4].locator("#reply", { hasText: /^1$/ }).waitFor();
  await client.call("doser/window-0", "dose", { milliliters: 2 });
  await windows[0].locator("#logs", { hasText: "dosed 2" }).waitFor();
  await context.close();
});

test("a page at localhost continues through another node", async () => {
  const local = await browser.newPage();
  await local.addInitScript(`sessionStorage.setItem("cellswarm-token", "${cluster.token}")`);
  const origin = cluster.nodes[0].url.replace("127.0.0.1", "localhost");
  await local.goto(origin);
  await local.locator("#summary", { hasText: "5 / 5" }).waitFor();
  await local.route(`${origin}/v1/**`, (route) => route.abort());
  await local.locator("#origin", { hasText: "Connected through http://127" }).waitFor();
  await local.close();
});

test("a failing cell is listed, and its link keeps the focus through a change", async () => {
  await assert.rejects(client.call("doser/acid", "fail"));
  await openDoser("doser/acid");
  await waitForText("#cell-errors", "the tank is empty");
  await openOverview();
  await waitForText("#failing-cells", "the tank is empty");
  await page.locator("#failing-cells a").focus();
  await assert.rejects(client.call("doser/base", "fail"));
  await waitForText("#failing-cells", "doser/base");
  assert.equal(await page.evaluate("document.activeElement.textContent"), "doser/acid");
  await assertFitsPhone();
});

test("a repeated stop is a new message, although the first reply was lost", async () => {
  await submitField("Cell", "relay/pump");
  await waitForText("#cell-name", "relay/pump");
  const startFromPage = async () => {
    await submitField("Method", "start");
    await waitForText("#reply", "started");
  };
  for (const startPump of [startFromPage, () => client.call("relay/pump", "start")]) {
    await page.route("**/stop", dropReply, { times: 1 });
    await submitField("Method", "stop");
    await waitForText("#reply-note", "outcome is unknown for: stop");
    await saveScreenshot("unknown-outcome");
    await startPump();
    await submitField("Method", "stop");
    await waitForText("#reply", "stopped");
    assert.equal(await client.call("relay/pump", "isOn"), false);
    assert.ok(await getButton("Retry").isHidden());
  }
});

test("the events of a cell mention those that have expired", async () => {
  for (let index = 0; index < 3; index++) {
    await client.call("relay/doser", "pulse", { expiresInMs: 1 });
    await client.call("relay/doser", "stop");
  }
  await client.call("relay/doser", "pulse", { expiresInMs: 1 });
  await submitField("Cell", "relay/doser");
  await waitForText("#cell-name", "relay/doser");
  await waitForText("#events", /(OFF.*powerexpired.*){3}/);
  await waitForText("#cell p.hint", "Events that expired");
  await client.call("relay/doser", "pulse", { expiresInMs: 3000, fallback: "OFF" });
  await waitForText("#events", "ONexpired, then OFF");
  assert.doesNotMatch(await page.locator("#cell").innerText(), /Invalid Date/);
  await saveScreenshot("events");
  await assertFitsPhone();
});

test("cells with failing timers come first, and then the most recent failures", async () => {
  const jammedCells = ["relay/z1", "relay/z2"];
  for (const cell of jammedCells) await client.call(cell, "arm");
  for (let index = 10; index < 40; index++)
    await assert.rejects(client.call(`relay/a${index}`, "refuse"));
  await setTimeout(1000);
  await assert.rejects(client.call("relay/latest", "refuse"));
  await openOverview();
  await waitForText("#failing-cells", "relay/latest");
  const cells = await page.locator("#failing-cells a").allInnerTexts();
  assert.deepEqual([...cells.slice(0, 2).sort(), cells[2]], [...jammedCells, "relay/latest"]);
  await waitForText("#failing-cells", /1 failing.*jammed/);
  await saveScreenshot("failing-cells");
});

test("a busy cell is listed as hot", { timeout: 30_000 }, async ({ signal }) => {
  const link = page.getByRole("link", { name: "kv/busy" });
  while (!signal.aborted && !(await link.count()))
    await client.call("kv/busy", "add", { key: "count", amount: 1 });
  assert.notEqual(await page.locator("#latency-plot polyline").first().getAttribute("points"), "");
});

test("when its node goes silent, the page says so, continues elsewhere and leaves a gap", async () => {
  const segments = page.locator("#throughput-plot polyline.good");
  const segmentCount = await segments.count();
  const [node, ...otherNodes] = cluster.nodes;
  for (const { power } of otherNodes.slice(0, 2)) await page.getByLabel(power).check();
  await waitForText("#prediction", `${otherNodes[1].power}: 0 cells unavailable`);
  process.kill(node.pid, "SIGSTOP");
  try {
    await waitForText(".stale #error", "out of date");
    await waitForText("#origin", "Connected through https://");
    await waitForText(".domain", `${node.power} has failed`);
    await waitForText("#prediction.error", /[1-9]\d* cells unavailable/);
    assert.ok((await segments.count()) > segmentCount);
    for (const { power } of otherNodes.slice(0, 2)) await page.getByLabel(power).uncheck();
    await openDoser("doser/acid");
    await waitForText("#replicas .error", "down");
    await getButton("Send").click();
    await waitForText("#reply", "dose 3");
  } finally {
    process.kill(node.pid, "SIGCONT");
  }
  await openOverview();
  await page.reload();
  await waitForText("#summary", "5 / 5");
});

test("a prediction matches the failure that follows", async () => {
  const failingNodes = cluster.nodes.slice(2);
  for (const node of failingNodes) await page.getByLabel(node.power).check();
  await waitForText("#prediction", failingNodes.at(-1).power);
  const [, count] = /([1-9]\d*) cells unavailable/.exec(
    await page.locator("#prediction").innerText(),
  );
  for (const node of failingNodes) process.kill(node.pid, "SIGKILL");
  await waitForText("#findings", `${count} cells have no live majority`);
  assert.equal(await page.locator(".node.error").count(), 3);
  await saveScreenshot("failure");
});

test("an unavailable cell shows its state as unknown", async () => {
  await openDoser("doser/acid");
  await waitForText("#error", "unavailable");
  assert.equal(await page.locator("#state").innerText(), "Unknown");
  await waitForText("#replicas", "Expected node");
  assert.equal(await page.locator("#replicas .error").count(), 3);
  await getButton("Send").click();
  await waitForText("#reply-note", "was not sent");
  assert.doesNotMatch(await page.locator("body").innerText(), /outcome is unknown/);
  await page.setViewportSize({ width: 375, height: 600 });
  await page.locator("#logs").scrollIntoViewIfNeeded();
  await waitForScroll(50);
  assert.equal((await page.locator("#error").boundingBox()).y, 0);
  await page.setViewportSize({ width: 1280, height: 720 });
  await saveScreenshot("unavailable");
});

test("a search during an outage says that cells are missing", async () => {
  await page.getByLabel("Cell", { exact: true }).fill("doser");
  await getButton("List cells").click();
  await waitForText("body:not(.stale) #cell-list-status", "cells may be missing");
  await openOverview();
});

test("the map shows 1,000 nodes", async () => {
  const status = await client.getJson("/v1/status");
  status.nodes = Array.from({ length: 1000 }, (_, index) => ({
    ...status.nodes[index % 83 ? 0 : 4],
    power: `strip-${Math.floor(index / 25)}`,
    rack: `rack-${Math.floor(index / 15)}`,
  }));
  status.time.is_verified = false;
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await waitForText("#summary", "987 / 1000");
  await waitForText("#summary .warning", "unverified time");
  assert.equal(await page.locator(".domain").count(), 40);
  await saveScreenshot("large-site");
});
