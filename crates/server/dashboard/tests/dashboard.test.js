// Drives the dashboard in Chromium. If SCREENSHOT_DIRECTORY is set, it saves each page there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";

import { Client } from "cellswarm-client";
import { chromium } from "playwright-core";

import { startCluster } from "../../../../clients/typescript/tests/cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const pageErrors = [];
let cluster, client, browser, page;

before(async () => {
  cluster = await startCluster(5);
  client = new Client(cluster.nodes[0].url, cluster.token, { timeoutMs: 30_000 });
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage();
  page.on("pageerror", (error) => pageErrors.push(error));
  page.on("request", (request) =>
    assert.equal(new URL(request.url()).origin, cluster.nodes[0].url),
  );
  await page.goto(cluster.nodes[0].url);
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

async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${directory}/${name}.png`, fullPage: true });
}

test("only a valid token signs in", async () => {
  await submitField("Token", "wrong");
  await waitForText("#error", "unauthorized");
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
  await page.getByRole("link", { name: "cellswarm" }).click();
});

test("a busy cell is listed as hot", { timeout: 30_000 }, async ({ signal }) => {
  const link = page.getByRole("link", { name: "kv/busy" });
  while (!signal.aborted && !(await link.count()))
    await client.call("kv/busy", "add", { key: "count", amount: 1 });
  assert.notEqual(await page.locator("#latency-plot polyline").first().getAttribute("points"), "");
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

test("the map shows 1,000 nodes", async () => {
  const status = await client.getJson("/v1/status");
  status.nodes = Array.from({ length: 1000 }, (_, index) => ({
    ...status.nodes[index % 83 ? 0 : 4],
    power: `strip-${Math.floor(index / 25)}`,
    rack: `rack-${Math.floor(index / 15)}`,
  }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await waitForText("#summary", "987 / 1000");
  assert.equal(await page.locator(".domain").count(), 40);
  await saveScreenshot("large-site");
});
