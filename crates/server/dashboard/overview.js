// The page of the whole swarm.

import { requestJson, setMembers } from "./api.js";
import {
  createCellLink,
  createElement,
  formatNumber,
  getElement,
  renderSummary,
  renderTable,
  setChildren,
  setTimeZone,
} from "./dom.js";
import { openFailingCells } from "./errors.js";
import { renderPlot } from "./plot.js";
import { refreshPrediction, renderSiteMap } from "./site-map.js";

const PLOT_DURATION_MS = 300_000;
/** A sample that is later than this leaves a gap in the plots. */
const MAX_SAMPLE_DELAY_MS = 2000;
let samples = [];

function renderPlots(status) {
  const time = performance.now();
  samples = samples.filter((sample) => time - sample.time < PLOT_DURATION_MS);
  samples.push({
    time,
    maxNextTime: time + status.refresh_interval_ms + MAX_SAMPLE_DELAY_MS,
    messages: status.messages_per_second,
    errors: status.errors_per_second,
    p50: status.latency_p50_ms,
    p99: status.latency_p99_ms,
    "moving or catching up": status.pending_repair_count,
    "missing a voter": status.cells.degraded + status.cells.at_risk + status.cells.unavailable,
  });
  renderPlot("throughput-plot", samples, Object.entries({ errors: "error", messages: "good" }));
  renderPlot("latency-plot", samples, Object.entries({ p50: "info", p99: "warning" }));
  renderPlot(
    "repair-plot",
    samples,
    Object.entries({ "moving or catching up": "info", "missing a voter": "warning" }),
  );
}

function createFinding({ severity, message, remedy }) {
  return createElement(
    "p",
    { class: severity },
    createElement("strong", {}, `${message}. `),
    remedy,
  );
}

/** Returns a function that refreshes the page and returns the time until the next refresh. */
export function openOverview(_filters, signal) {
  const refreshFailingCells = openFailingCells(signal);
  return () => refreshOverview(signal, refreshFailingCells);
}

async function refreshOverview(signal, refreshFailingCells) {
  const status = await requestJson("/v1/status", { signal });
  const { nodes, cells, time } = status;
  setMembers(nodes);
  setTimeZone(time.zone);
  const liveCount = nodes.filter((node) => node.health).length;
  const formatCount = (count) => `${cells.is_partial ? "≥ " : ""}${formatNumber(count)}`;
  const countClass = cells.is_partial ? "warning" : "good";
  renderSummary("summary", [
    ["nodes up", `${liveCount} / ${nodes.length}`, liveCount < nodes.length ? "warning" : "good"],
    [`cells (${formatNumber(cells.system)} system)`, formatCount(cells.total)],
    ["unavailable", formatCount(cells.unavailable), cells.unavailable ? "error" : countClass],
    ["at risk", formatCount(cells.at_risk), cells.at_risk ? "warning" : countClass],
    ["messages/s", formatNumber(status.messages_per_second)],
    ["errors/s", status.errors_per_second.toFixed(1), status.errors_per_second ? "error" : "good"],
    ["repair kB/s", formatNumber(status.repair_bytes_per_second / 1000)],
    [
      `${time.local_time.slice(0, 10)}, ${time.is_verified ? time.zone : "unverified time"}`,
      time.local_time.slice(11, 16),
      time.is_verified ? "" : "warning",
    ],
  ]);
  setChildren("findings", ...status.findings.map(createFinding));
  renderPlots(status);
  renderSiteMap(status);
  // A link must not move between aiming and clicking.
  if (!getElement("hottest-cells").querySelector("a:hover"))
    renderTable(
      "hottest-cells",
      ["Cell", "Messages/s"],
      status.hottest_cells.map((rate) => [
        createCellLink(rate.cell),
        formatNumber(rate.messages_per_second),
      ]),
    );
  renderTable(
    "endangered-cells",
    ["Cell", "State"],
    [
      ...cells.unavailable_examples.map((cell) => [createCellLink(cell), "unavailable"]),
      ...cells.at_risk_examples.map((cell) => [createCellLink(cell), "at risk"]),
    ],
  );
  await Promise.all([refreshPrediction(), refreshFailingCells()]);
  return status.refresh_interval_ms;
}
