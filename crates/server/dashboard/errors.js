// The tables of failed calls, timers and sends.

import { requestJson } from "./api.js";
import {
  createCellLink,
  createElement,
  createValue,
  formatNumber,
  formatTime,
  renderTable,
} from "./dom.js";

const HEADER = ["Last failure", "Source", "Error"];
const MAX_SHOWN_CELLS = 20;
/** Every node takes part in the query, so it runs less often than the page refreshes. */
const QUERY_INTERVAL_MS = 5000;
/** A cell whose cause has been removed leaves the table after this long. */
const ERROR_PERIOD = "15m";

function formatError({ last_time, source, method, code, message, count }) {
  const description = createValue(`${code}: ${message}`);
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

/** Returns a function that refreshes the table of failing cells, if that is due. */
export function openFailingCells(signal) {
  let nextQueryTime = 0;
  return async () => {
    if (performance.now() < nextQueryTime) return;
    nextQueryTime = performance.now() + QUERY_INTERVAL_MS;
    await refreshFailingCells(signal);
  };
}

async function refreshFailingCells(signal) {
  try {
    const path = `/v1/errors?order=recent&since=${ERROR_PERIOD}&limit=${MAX_SHOWN_CELLS}`;
    const list = await requestJson(path, { signal });
    const rows = list.cells.filter(({ errors }) => errors.length).map(formatFailingCell);
    if (list.cell_count > list.cells.length)
      rows.push([
        "…",
        "",
        "",
        "",
        `"cellswarm errors --since ${ERROR_PERIOD}" lists all ${formatNumber(list.cell_count)}.`,
      ]);
    if (!list.is_complete) rows.push(["…", "", "", "", "Some nodes did not answer."]);
    renderTable("failing-cells", ["Cell", "Timers", ...HEADER], rows);
  } catch (error) {
    if (!signal.aborted) renderTable("failing-cells", [], [], `Unknown: ${error.message}`);
  }
}
