// The page of one cell.

import { formatCellPath, isMemberDown, requestJson, setMembers, streamEvents } from "./api.js";
import { openCallForm } from "./call-form.js";
import {
  createElement,
  formatNumber,
  formatTime,
  getElement,
  renderSummary,
  renderTable,
  setChildren,
  truncateText,
} from "./dom.js";
import { renderCellErrors } from "./errors.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_SHOWN_EVENTS = 50;
const GAP_EVENT = "$gap";
const VALUE_TABLE_IDS = ["replicas", "timers", "cell-errors", "state", "events", "logs"];

function renderReplicas(replicas, members) {
  const rows = replicas.map(({ name, power, rack, replica_id }) => {
    const member = members.find((member) => member.replica_id === replica_id);
    const className = member && !isMemberDown(member) ? "good" : "error";
    const status = createElement("strong", { class: className }, member?.status ?? "removed");
    return [name, power, rack, status];
  });
  renderTable("replicas", ["Node", "Power", "Rack", "Status"], rows);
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
      payload_type ?? "",
    ]),
  );
  setChildren("method-names", ...methods.map(({ name }) => createElement("option", {}, name)));
}

function renderState({ entries, next }) {
  const rows = entries.map(({ key, value, is_base64 }) => [
    is_base64 ? `${key} (base64)` : key,
    truncateText(value),
  ]);
  if (next) rows.push(["…", "Enter a key prefix to see further keys."]);
  renderTable("state", ["Key", "Value"], rows);
}

function clearValue(placeholder) {
  setChildren("cell-summary");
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

function formatEventRow(event, hasNames) {
  const gap = event.name === GAP_EVENT ? JSON.parse(event.payload) : {};
  if (gap.expired) return [formatTime(gap.time), gap.expired, "", "expired"];
  const [time, name, payload] = event.time
    ? [formatTime(event.time), event.name, truncateText(event.payload)]
    : ["…", "", "Entries that are no longer stored"];
  return hasNames ? [time, name, payload, describeExpiry(event)] : [time, payload];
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
    for await (const event of streamEvents(formatCellPath(cell, stream), after, signal)) {
      // A browser has six connections per node for all its tabs. A heartbeat arrives every 2 s.
      if (document.hidden) return;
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
export function openCellPage(cell, signal) {
  setChildren("cell-name", cell);
  getElement("state-prefix").value = "";
  clearValue("Unknown");
  renderTable("methods", [], [], "Unknown");
  openCallForm(cell, signal);
  const followers = ["events", "logs"].map((stream) => createStreamFollower(cell, stream, signal));
  const typePath = `/v1/types/${encodeURIComponent(cell.split("/")[0])}/deployments`;
  let replicas, shownStateKey;

  async function refreshValue(members) {
    const info = await requestJson(formatCellPath(cell), { signal });
    if (info.is_deleted) {
      replicas = shownStateKey = undefined;
      return clearValue("This cell was deleted. A call creates it again.");
    }
    renderReplicas((replicas = info.replicas), members);
    renderDescription(info);
    for (const followStream of followers) followStream();
    const query = new URLSearchParams({ prefix: getElement("state-prefix").value });
    const stateKey = `${info.version}?${query}`;
    if (stateKey !== shownStateKey)
      renderState(await requestJson(`${formatCellPath(cell, "state")}?${query}`, { signal }));
    shownStateKey = stateKey;
  }

  return async () => {
    const { members } = await requestJson("/v1/members", { signal });
    setMembers(members);
    // The member list needs no quorum, so it shows why a cell has become unavailable.
    if (replicas) renderReplicas(replicas, members);
    await refreshValue(members).catch((error) => {
      if (error.code !== "unknown_cell") throw error;
      replicas = shownStateKey = undefined;
      clearValue("This cell does not exist. A call creates it.");
    });
    await requestJson(typePath, { signal }).then(
      ({ deployments }) => renderMethods(deployments.at(-1).methods),
      (error) => {
        if (error.code !== "forbidden") throw error;
        renderTable("methods", [], [], "This token may not list the type's methods.");
      },
    );
    return REFRESH_INTERVAL_MS;
  };
}
