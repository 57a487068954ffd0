// The page of one cell.

import { formatCellPath, requestJson, sendRequest, streamEvents } from "./api.js";
import { formatNumber, getElement, renderSummary, renderTable, setChildren } from "./dom.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_SHOWN_EVENTS = 50;
const MAX_SHOWN_CHARACTERS = 2000;

function truncateText(text) {
  return text.length > MAX_SHOWN_CHARACTERS ? `${text.slice(0, MAX_SHOWN_CHARACTERS)}…` : text;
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
    "replicas",
    ["Node", "Power", "Rack"],
    info.replicas.map(({ name, power, rack }) => [name, power, rack]),
  );
  renderTable(
    "timers",
    ["Timer", "Method", "Due in, s", "Period, s"],
    info.timers.map((timer) => [
      timer.name,
      timer.method,
      formatNumber(timer.due_in_ms / 1000),
      timer.period_ms ? timer.period_ms / 1000 : "",
    ]),
  );
}

function renderState({ entries, next }) {
  const rows = entries.map(({ key, value, is_base64 }) => [
    is_base64 ? `${key} (base64)` : key,
    truncateText(value),
  ]);
  if (next) rows.push(["…", "Enter a key prefix to see further keys."]);
  renderTable("state", ["Key", "Value"], rows);
}

async function callCell(cell, form) {
  const button = form.querySelector("button");
  button.disabled = true;
  try {
    const response = await sendRequest(formatCellPath(cell, form.methodName.value), {
      method: "POST",
      body: form.payload.value,
    });
    setChildren("reply", truncateText(await response.text()) || "Empty reply");
  } catch (error) {
    setChildren("reply", error.message);
  }
  button.disabled = false;
}

/** Adds new events to the front of `events` until the stream ends. */
async function followEvents(cell, events, signal) {
  for await (const event of streamEvents(cell, events[0]?.token ?? "0-0-0", signal)) {
    events.unshift(event);
    events.splice(MAX_SHOWN_EVENTS);
    renderTable(
      "events",
      ["Token", "Event", "Payload"],
      events.map(({ token, name, payload }) => [token, name, truncateText(payload)]),
    );
  }
}

/** Returns a function that refreshes the page and returns the time until the next refresh. */
export function openCellPage(cell) {
  setChildren("cell-name", cell);
  for (const id of ["cell-summary", "reply"]) setChildren(id);
  for (const id of ["replicas", "timers", "state", "events"]) renderTable(id, [], []);
  getElement("call").onsubmit = ({ target: form }) => callCell(cell, form);
  const events = [];
  let isFollowingEvents = false;
  let shownStateKey;

  return async (signal) => {
    const info = await requestJson(formatCellPath(cell), { signal });
    renderDescription(info);
    if (!isFollowingEvents) {
      isFollowingEvents = true;
      // After a failure, the next refresh reports the cause or reconnects.
      Promise.allSettled([followEvents(cell, events, signal)]).then(
        () => (isFollowingEvents = false),
      );
    }
    const query = new URLSearchParams({ prefix: getElement("state-prefix").value });
    const stateKey = `${info.version}?${query}`;
    if (stateKey !== shownStateKey)
      renderState(await requestJson(`${formatCellPath(cell, "state")}?${query}`, { signal }));
    shownStateKey = stateKey;
    return REFRESH_INTERVAL_MS;
  };
}
