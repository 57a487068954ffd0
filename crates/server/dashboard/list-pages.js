// The pages that list values, devices, audit entries and types. Their filters are in the URL fragment.

import { isRefusal, requestJson, requestPages } from "./api.js";
import {
  compareNames,
  createCellLink,
  createElement,
  createValue,
  formatCount,
  formatNumber,
  formatTime,
  getElement,
  renderTable,
  setChildren,
} from "./dom.js";
import { renderLongTable, renderStatus } from "./long-table.js";

/** Every node takes part in each of these requests. */
const REFRESH_INTERVAL_MS = 10_000;
const DEVICE_REFRESH_INTERVAL_MS = 30_000;
const MAX_VALUE_COUNT = 10_000;
const MAX_DEVICE_COUNT = 50_000;
const MAX_ENTRY_COUNT = 1000;
const STATE_CLASSES = { connected: "good", unknown: "warning" };

/** Returns a refresh function that shows a refusal of the request in place of the list. */
function openList(pageId, intervalMs, refreshList) {
  setChildren(`${pageId}-table`);
  setChildren(`${pageId}-status`, "Loading…");
  return async () => {
    await refreshList().catch((error) => {
      if (!isRefusal(error)) throw error;
      setChildren(`${pageId}-table`);
      renderStatus(`${pageId}-status`, "", error.message);
    });
    return intervalMs;
  };
}

/**
 * Like `openList`, for the lists that `requestLists` yields. In an outage each page can take its
 * whole timeout, so the first load renders after every page. `renderList` returns the status.
 */
function openPagedList(pageId, intervalMs, requestLists, renderList) {
  let hasLoaded = false;
  return openList(pageId, intervalMs, async () => {
    for await (const list of requestLists()) {
      if (hasLoaded && !list.isFinal) continue;
      const [summary, ...warnings] = renderList(list);
      renderStatus(
        `${pageId}-status`,
        summary,
        !list.isFinal && "Loading more…",
        ...warnings,
        !list.isComplete && "The list is incomplete.",
      );
    }
    hasLoaded = true;
  });
}

function formatValue({ value, is_omitted }) {
  if (is_omitted) return "(too long or binary; select a field)";
  return typeof value === "number" ? value : JSON.stringify(value);
}

export function openValuePage({ cells = "", key, field, where }, signal) {
  if (!key) {
    const hint = "Enter a state key to read it in many cells.";
    return openList("values", REFRESH_INTERVAL_MS, async () => setChildren("values-status", hint));
  }
  const [type, name] = cells.split(/\/(.*)/s);
  const getSortKey = (row) => (JSON.isRawJSON?.(row.value) ? +row.value.rawJSON : formatValue(row));
  const columns = [
    { title: "Cell", getKey: (row) => row.cell, render: (row) => createCellLink(row.cell) },
    { title: "Value", getKey: getSortKey, render: (row) => createValue(formatValue(row)) },
  ];
  const view = { sortIndex: 0, direction: 1 };
  const parameters = { type, name, key, field, where, limit: MAX_VALUE_COUNT };
  const requestLists = () =>
    requestPages("/v1/state", parameters, "cells", MAX_VALUE_COUNT, signal);
  return openPagedList("values", REFRESH_INTERVAL_MS, requestLists, (list) => {
    const unavailableCount = list.pages.reduce((sum, page) => sum + page.unavailable_count, 0);
    renderLongTable("values-table", columns, list.rows, view);
    return [
      `${formatCount(list.rows.length, "matching cell")} at ${formatTime(list.time)}.`,
      list.isTruncated && "More cells match, and these are an arbitrary part. Narrow the filter.",
      unavailableCount && `${formatCount(unavailableCount, "cell")} did not answer.`,
    ];
  });
}

export function openDevicePage({ search, offline }, signal) {
  const createState = ({ state }) =>
    createElement("strong", { class: STATE_CLASSES[state] ?? "error" }, state);
  const columns = [
    { title: "Client", getKey: (row) => row.client_id },
    { title: "State", getKey: (row) => row.state, render: createState },
    {
      title: "Last seen",
      getKey: (row) => row.last_seen_ms,
      render: (row) => formatTime(row.last_seen_ms),
    },
    { title: "Token", getKey: (row) => row.token_name },
    { title: "Node", getKey: (row) => row.node ?? "" },
    { title: "Session", getKey: (row) => (row.is_persistent ? "persistent" : "clean") },
  ];
  const view = {};
  const requestLists = () =>
    requestPages("/v1/clients", { search, offline }, "clients", MAX_DEVICE_COUNT, signal);
  return openPagedList("devices", DEVICE_REFRESH_INTERVAL_MS, requestLists, (list) => {
    const offlineCount = list.rows.filter((row) => !row.is_connected).length;
    const nodes = [...new Set(list.pages.flatMap((page) => page.unreachable_nodes))];
    list.rows.sort(
      (left, right) =>
        left.is_connected - right.is_connected || compareNames(left.client_id, right.client_id),
    );
    renderLongTable("devices-table", columns, list.rows, view);
    return [
      `${formatCount(list.rows.length, "device")}, ${formatNumber(offlineCount)} offline, ` +
        `at ${formatTime(list.time)}.`,
      list.isTruncated && "More devices match. Narrow the filter.",
      nodes.length && `No answer from ${nodes.join(", ")}.`,
    ];
  });
}

export function openAuditPage({ since = "1d", caller, search, cause }, signal) {
  const createTarget = ({ action, target }) =>
    action === "call" ? createCellLink(target) : target;
  const createOutcome = ({ outcome }) =>
    createElement(
      "strong",
      { class: { ok: "good", duplicate: "", null: "" }[outcome] ?? "error" },
      outcome ?? "unknown",
    );
  const columns = [
    { title: "Time", getKey: (row) => row.time_ms, render: (row) => formatTime(row.time_ms) },
    { title: "Caller", getKey: (row) => row.caller },
    { title: "Action", getKey: (row) => `${row.action} ${row.details}`.trim() },
    { title: "Target", getKey: (row) => row.target, render: createTarget },
    { title: "Outcome", getKey: (row) => row.outcome, render: createOutcome },
    { title: "Cause", getKey: (row) => row.cause_id ?? "" },
  ];
  const view = {};
  const parameters = { since, caller, search, cause, limit: MAX_ENTRY_COUNT };
  const requestLists = () =>
    requestPages("/v1/audit", parameters, "entries", MAX_ENTRY_COUNT, signal);
  return openPagedList("audit", REFRESH_INTERVAL_MS, requestLists, (list) => {
    const evictionTime = list.pages[0].evicted_through_ms;
    renderLongTable("audit-table", columns, list.rows, view);
    return [
      `${formatCount(list.rows.length, "action")} at ${formatTime(list.time)}.`,
      list.isTruncated && "Older ones may match. Narrow the filter.",
      evictionTime && `Entries up to ${formatTime(evictionTime)} may have been evicted.`,
    ];
  });
}

function formatDeployment({ type, deployment, canary, deployed_at, run_count, failure_count }) {
  const selectors = canary && [...canary.cells, ...(canary.percent ? [`${canary.percent}%`] : [])];
  const failures = failure_count === undefined ? "" : formatNumber(failure_count);
  return [
    createElement("a", { href: `#${new URLSearchParams({ search: `${type}/` })}` }, type),
    deployment,
    canary ? createElement("strong", { class: "info" }, `canary: ${selectors.join(", ")}`) : "",
    deployed_at ? formatTime(deployed_at) : "",
    run_count === undefined ? "" : formatNumber(run_count),
    createElement("strong", { class: failure_count ? "error" : "" }, failures),
  ];
}

export function openTypePage(_filters, signal) {
  return openList("types", REFRESH_INTERVAL_MS, async () => {
    const { types, canaries = [] } = await requestJson("/v1/types", { signal });
    const readStatus = (info) =>
      canaries.some((canary) => canary.type === info.type)
        ? requestJson(`/v1/types/${encodeURIComponent(info.type)}/status`, { signal })
        : { deployments: [info], is_complete: true };
    const statuses = await Promise.all(types.map(readStatus));
    const header = ["Type", "Deployment", "Cells", "Deployed", "Runs", "Failed runs"];
    const rows = statuses.flatMap(({ deployments }) => deployments.map(formatDeployment));
    const columnCount = canaries.length ? header.length : 4;
    const selectColumns = (row) => row.slice(0, columnCount);
    renderTable("types-table", selectColumns(header), rows.map(selectColumns));
    renderStatus(
      "types-status",
      `${formatCount(types.length, "type")}, ${canaries.length} with a canary.`,
      statuses.some((status) => !status.is_complete) && "Some nodes did not report their runs.",
    );
  });
}

/** Fills the page's filter form, if it has one. Submitting it calls `navigate` with the new filters. */
export function connectFilterForm(pageId, filters, navigate) {
  const form = getElement(pageId).querySelector("form.filters");
  if (!form) return;
  form.reset();
  for (const field of form.elements) {
    if (field.type === "checkbox") field.checked = field.name in filters;
    else if (field.name in filters) field.value = filters[field.name];
  }
  form.onsubmit = () => {
    const entries = [...new FormData(form)].filter(([, text]) => text.trim());
    navigate([["page", pageId], ...entries.map(([name, text]) => [name, text.trim()])]);
  };
  form.onchange = ({ target }) => target.matches("select, [type=checkbox]") && form.requestSubmit();
}
