// The form that calls a cell. Sending the same call again repeats its message ID, so a double
// click, or a retry after a lost reply or a reload, takes effect once.

import { formatCellPath, requestJson, requestText } from "./api.js";
import { getElement, setChildren, truncateText } from "./dom.js";

const KEY_PREFIX = "cellswarm-message:";
const DUPLICATE_NOTE =
  "This message was sent before, and did not run again. To repeat it, select New message first.";
const UNKNOWN_NOTE = "The outcome is unknown. Send it again: it takes effect at most once.";

function getMessageKey(cell, form) {
  return KEY_PREFIX + JSON.stringify([cell, form.methodName.value.trim(), form.payload.value]);
}

function loadMessage(key) {
  return JSON.parse(sessionStorage.getItem(key));
}

/** Returns the ID headers of the message at `key`, and removes other messages that have a reply. */
async function prepareHeaders(cell, key, signal) {
  for (const otherKey of Object.keys(sessionStorage)) {
    if (otherKey !== key && otherKey.startsWith(KEY_PREFIX) && loadMessage(otherKey).isAnswered)
      sessionStorage.removeItem(otherKey);
  }
  const headers = loadMessage(key)?.headers ?? {
    "Cell-Sender": `dashboard-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`,
    "Cell-Sequence": 1,
    "Cell-Since": (await requestJson(formatCellPath(cell, "version"), { signal })).version,
  };
  sessionStorage.setItem(key, JSON.stringify({ headers, isAnswered: false }));
  return headers;
}

/** Returns the reply or the error, and a note on whether the message took effect. */
async function sendMessage(cell, form, signal) {
  const key = getMessageKey(cell, form);
  const path = formatCellPath(cell, form.methodName.value.trim());
  const body = form.payload.value;
  const headers = await prepareHeaders(cell, key, signal);
  const reply = await requestText(path, { method: "POST", headers, body, signal }).catch(
    ({ message, code, isDuplicate }) => ({
      text: message,
      isDuplicate: isDuplicate || code === "already_applied",
      // A refusal says nothing about an earlier attempt.
      isUnknown: [undefined, "unavailable", "overloaded"].includes(code) || signal.aborted,
    }),
  );
  if (reply.isUnknown) return [reply.text, UNKNOWN_NOTE];
  sessionStorage.setItem(key, JSON.stringify({ headers, isAnswered: true }));
  return [reply.text || "Empty reply", reply.isDuplicate ? DUPLICATE_NOTE : ""];
}

function renderReply(text, note, isSending) {
  setChildren("reply", truncateText(text));
  setChildren("reply-note", note);
  getElement("call").ariaBusy = isSending;
}

/** Connects the form to `cell` until `signal` aborts. */
export function openCallForm(cell, signal) {
  const form = getElement("call");
  form.reset();
  renderReply("", "", false);
  form.onsubmit = async () => {
    if (form.ariaBusy === "true") return;
    renderReply("Sending…", "", true);
    const [text, note] = await sendMessage(cell, form, signal).catch((error) => [
      error.message,
      "The message was not sent.",
    ]);
    if (!signal.aborted) renderReply(text, note, false);
  };
  getElement("new-message").onclick = () => {
    if (form.ariaBusy === "true") return;
    sessionStorage.removeItem(getMessageKey(cell, form));
    renderReply("", "", false);
  };
}
