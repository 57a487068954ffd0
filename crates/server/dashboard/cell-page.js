// The page of one cell.

import {
  formatCellPath,
  getMembers,
  isMemberDown,
  isRefusal,
  requestJson,
  streamEvents,
} from "./api.js";
import { openCallForm } from "./call-form.js";
import {
  createElement,
  createValue,
  formatNumber,
  formatTime,
  getElement,
  renderSummary,
  renderTable,
  setChildren,
  truncateText,
} from "./dom.js";
import { renderCellErrors } from "./errors.js";
import { openHistory } from "./history.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_SHOWN_EVENTS = 50;
/** A window without the focus closes a stream this long after its first message. */
const UNFOCUSED_READ_MS = 300;
const GAP_EVENT = "$gap";
const VALUE_TABLE_IDS = ["replicas", "timers", "cell-errors", "state", "events", "logs"];

function renderReplicas(replicas, header = "Node") {
  const rows = replicas.map(({ name, power, rack, replica_id }) => {
    const member = getMembers().find((member) => member.replica_id === replica_id);
    const className = member && !isMemberDown(member) ? "good" : "error";
    const status = createElement("strong", { class: className }, member?.status ?? "removed");
    return [name, power, rack, status];
  });
  renderTable("replicas", [header, "Power", "Rack", "Status"], rows);
}

function formatDueTime({ due_in_ms, status }) {
  const seconds = due_in_ms === null ? "" : formatNumber(due_in_ms / 1000);
  if (status === "pending") return seconds;
  return createElement("strong", { class: "error" }, `${status} ${seconds}`);
}

function renderDescription(info) {
  renderSummary("cell-summary", [
    ["host", info.host],
    ["version", info.version],
    ["deployment", info.deployment],
    ["state bytes", formatNumber(info.state_bytes)],
    ["senders", formatNumber(info.sender_count)],
    ["undelivered sends", formatNumber(info.outbox_count)],
  ]);
  renderTable(
    "timers",
    ["Timer", "Method", "Due in, s", "Repeats"],
    info.timers.map((timer) => [
      timer.name,
      timer.method,
      formatDueTime(timer),
      timer.cron ?? (timer.period_ms ? `${timer.period_ms / 1000} s` : ""),
    ]),
  );
  renderCellErrors(info.errors);
}

function renderMethods(methods) {
  renderTable(
    "methods",
    ["Method", "Payload type"],
    methods.map(({ name, is_read_only, payload_type }) => [
      is_read_only ? `${name} (read-only)` : name,
      payload_type ?? createElement("span", { class: "hint" }, "not declared"),
    ]),
  );
  setChildren("method-names", ...methods.map(({ name }) => createElement("option", {}, name)));
}

function renderState({ entries, next }) {
  const rows = entries.map(({ key, value, is_base64 }) => [
    is_base64 ? `${key} (base64)` : key,
    createValue(value),
  ]);
  if (next) rows.push(["…", "Enter a key prefix to see further keys."]);
  renderTable("state", ["Key", "Value"], rows);
}

function clearValue(placeholder) {
  setChildren("cell-summary");
  getElement("history").hidden = true;
  for (const id of VALUE_TABLE_IDS) renderTable(id, [], [], placeholder);
}

/** The stream sends nothing when a delivered event expires, so its row names the fallback. */
function describeExpiry({ expiryTime, fallback, isFallback, isReplaced }) {
  if (isFallback) return "fallback of an earlier event";
  if (expiryTime === Infinity) return "";
  if (isReplaced) return "replaced";
  const remainingSeconds = Math.ceil((expiryTime - performance.now()) / 1000);
  const status = remainingSeconds > 0 ? `in ${formatNumber(remainingSeconds)} s` : "expired";
  return fallback ? `${status}, then ${truncateText(fallback)}` : status;
}

/** The audit log has the cause if it was an operator's call. */
function createEventName({ name, causeId }) {
  if (!causeId) return name;
  const href = `#${new URLSearchParams({ page: "audit", since: "36500d", cause: causeId })}`;
  return createElement("a", { href, title: `Find the cause ${causeId} in the audit log` }, name);
}

function formatEventRow(event, hasNames) {
  const gap = event.name === GAP_EVENT ? JSON.parse(event.payload) : {};
  if (gap.expired) return [formatTime(gap.time), gap.expired, "", "expired"];
  const [time, name, payload] = event.time
    ? [formatTime(event.time), createEventName(event), createValue(event.payload)]
    : ["…", "", "Entries that are no longer stored"];
  if (hasNames) return [time, name, payload, describeExpiry(event)];
  return [event.name.endsWith(";base64") ? `${time} (base64)` : time, payload];
}

/** Returns a function that shows `stream`, `events` or `logs`, and reconnects it if it has ended. */
function createStreamFollower(cell, stream, signal) {
  const events = [];
  let isConnected = false;
  let after = "0-0-0";
  const hasNames = stream === "events";
  const renderEvents = () =>
    renderTable(
      stream,
      hasNames ? ["Time", "Event", "Payload", "Expiry"] : ["Time", "Line"],
      events.map((event) => formatEventRow(event, hasNames)),
    );
  async function followStream() {
    const controller = new AbortController();
    const streamSignal = AbortSignal.any([signal, controller.signal]);
    for await (const event of streamEvents(formatCellPath(cell, stream), after, streamSignal)) {
      // A browser has six connections per node for all its windows. A heartbeat arrives every 2 s.
      if (document.hidden) return;
      if (!document.hasFocus()) setTimeout(() => controller.abort(), UNFOCUSED_READ_MS);
      after = event.token || after;
      if (!event.time && event.name !== GAP_EVENT) continue;
      const previous = events.find(({ name }) => name === event.name);
      if (previous?.expiryTime > performance.now()) previous.isReplaced = true;
      events.unshift(event);
      events.splice(MAX_SHOWN_EVENTS);
      renderEvents();
    }
  }
  return () => {
    renderEvents();
    if (isConnected) return;
    isConnected = true;
    // After a failure, the next refresh reports the cause or reconnects.
    Promise.allSettled([followStream()]).then(() => (isConnected = false));
  };
}

/** Returns a function that refreshes the page and returns the time until the next refresh. */
export function openCellPage({ cell }, signal) {
  setChildren("cell-name", cell);
  getElement("state-prefix").value = "";
  clearValue("Unknown");
  renderTable("methods", [], [], "Unknown");
  openCallForm(cell, signal);
  const followers = ["events", "logs"].map((stream) => createStreamFollower(cell, stream, signal));
  const refreshHistory = openHistory(cell, signal);
  let replicas, shownStateKey, hasMethods, methodRequest;

  /** The request needs the catalog's majority, which the cell does not, so nothing waits for it. */
  async function refreshMethods(deployment) {
    try {
      const path = `/v1/types/${encodeURIComponent(cell.split("/")[0])}/deployments`;
      const { deployments } = await requestJson(path, { signal });
      const current = deployments.findLast(({ canary }) => !canary);
      const info = deployments.at(-1).deployment === deployment ? deployments.at(-1) : current;
      renderMethods(info.methods.filter((method) => !method.is_private));
      hasMethods = true;
    } catch (error) {
      if (signal.aborted || hasMethods) return;
      const isForbidden = error.code === "forbidden";
      const text = isForbidden ? "This token may not list the type's methods." : error.message;
      renderTable("methods", [], [], text);
    }
  }

  /** Returns the deployment that the cell has last run, or 0. */
  async function refreshValue() {
    const info = await requestJson(formatCellPath(cell), { signal });
    if (info.is_deleted) {
      replicas = shownStateKey = undefined;
      clearValue("This cell was deleted. A call creates it again.");
      return 0;
    }
    renderReplicas((replicas = info.replicas));
    renderDescription(info);
    for (const followStream of followers) followStream();
    const query = new URLSearchParams({ prefix: getElement("state-prefix").value });
    const stateKey = `${info.version}?${query}`;
    if (stateKey !== shownStateKey)
      renderState(await requestJson(`${formatCellPath(cell, "state")}?${query}`, { signal }));
    shownStateKey = stateKey;
    await refreshHistory();
    return info.deployment;
  }

  async function handleError(error) {
    if (error.code === "unknown_cell" || isRefusal(error)) {
      replicas = shownStateKey = undefined;
      clearValue(isRefusal(error) ? error.message : "This cell does not exist. A call creates it.");
      return 0;
    }
    // Placement needs no quorum, so it shows why a cell is unavailable.
    if (error.code === "unavailable" && !replicas) {
      const target = await requestJson(formatCellPath(cell).replace("cells", "targets"), {
        signal,
      });
      renderReplicas(target.replicas, "Expected node");
    }
    throw error;
  }

  return async () => {
    if (replicas) renderReplicas(replicas);
    const deployment = await refreshValue().catch(handleError);
    methodRequest ??= refreshMethods(deployment).finally(() => (methodRequest = undefined));
    return REFRESH_INTERVAL_MS;
  };
}
