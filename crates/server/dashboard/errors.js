// The tables of failed calls, timers and sends.

import { requestJson } from "./api.js";
import {
  createCellLink,
  createElement,
  formatNumber,
  formatTime,
  renderTable,
  truncateText,
} from "./dom.js";

const HEADER = ["Last failure", "Source", "Error"];
const MAX_SHOWN_CELLS = 20;
/** Every node takes part in the query, so it runs less often than the page refreshes. */
const QUERY_INTERVAL_MS = 5000;
let nextQueryTime = 0;

function formatError({ last_time, source, method, code, message, count }) {
  const description = truncateText(`${code}: ${message}`);
  return [formatTime(last_time), `${method} (${source}), ${formatNumber(count)}×`, description];
}

function formatFailingCell({ cell, errors, failing_timer_count, parked_timer_count }) {
  const timers = Object.entries({ failing: failing_timer_count, parked: parked_timer_count })
    .flatMap(([status, count]) => (count ? [`${count} ${status}`] : []))
    .join(", ");
  const error = errors.find(({ source }) => timers && source === "timer") ?? errors[0];
  return [
    createCellLink(cell),
    createElement("strong", { class: "error" }, timers),
    ...formatError(error),
  ];
}

export function renderCellErrors(errors) {
  renderTable("cell-errors", HEADER, errors.map(formatError));
}

export async function refreshFailingCells(signal) {
  if (performance.now() < nextQueryTime) return;
  nextQueryTime = performance.now() + QUERY_INTERVAL_MS;
  try {
    const list = await requestJson(`/v1/errors?order=recent&limit=${MAX_SHOWN_CELLS}`, { signal });
    const rows = list.cells.filter(({ errors }) => errors.length).map(formatFailingCell);
    if (list.cell_count > list.cells.length)
      rows.push([
        "…",
        "",
        "",
        "",
        `"cellswarm errors" lists all ${formatNumber(list.cell_count)}.`,
      ]);
    if (!list.is_complete) rows.push(["…", "", "", "", "Some nodes did not answer."]);
    renderTable("failing-cells", ["Cell", "Timers", ...HEADER], rows);
  } catch (error) {
    if (signal.aborted) nextQueryTime = 0;
    else renderTable("failing-cells", [], [], `Unknown: ${error.message}`);
  }
}
