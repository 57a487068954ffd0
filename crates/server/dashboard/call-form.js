// The form that calls a cell. Send always creates a new message ID. Only Retry repeats one: that of
// the cell's last message, while its outcome is unknown.

import { formatCellPath, requestJson, requestText } from "./api.js";
import { getElement, setChildren, truncateText } from "./dom.js";

const KEY_PREFIX = "cellswarm-message:";
const DUPLICATE_NOTE =
  "The message ran earlier and did not run again, so its reply may be out of date.";

function loadUnansweredMessage(cell) {
  return JSON.parse(sessionStorage.getItem(KEY_PREFIX + cell));
}

async function createMessage(cell, form, signal) {
  const [method, body] = [form.methodName.value.trim(), form.payload.value];
  // If this message cannot be sent, Retry must not return the reply of the previous one.
  sessionStorage.removeItem(KEY_PREFIX + cell);
  const headers = {
    "Cell-Sender": `dashboard-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`,
    "Cell-Sequence": 1,
    "Cell-Since": (await requestJson(formatCellPath(cell, "version"), { signal })).version,
  };
  sessionStorage.setItem(KEY_PREFIX + cell, JSON.stringify({ method, body, headers }));
  return { method, body, headers };
}

/** Returns the reply or the error, and a note if it is that of an earlier attempt. */
async function sendMessage(cell, { method, body, headers }, signal) {
  const path = formatCellPath(cell, method);
  const reply = await requestText(path, { method: "POST", headers, body, signal }).catch(
    ({ message, code, isDuplicate }) => ({
      text: message,
      isDuplicate: isDuplicate || code === "already_applied",
      // A refusal says nothing about an earlier attempt.
      isUnknown: [undefined, "unavailable", "overloaded"].includes(code) || signal.aborted,
    }),
  );
  if (!reply.isUnknown) sessionStorage.removeItem(KEY_PREFIX + cell);
  return [reply.text || "Empty reply", reply.isDuplicate ? DUPLICATE_NOTE : ""];
}

function describeUnansweredMessage({ method, body }) {
  return (
    `The outcome is unknown for: ${truncateText(`${method} ${body}`.trim())}. ` +
    "Retry repeats it, and it takes effect at most once. Send creates another message."
  );
}

function renderReply(cell, text, note, isSending) {
  const unanswered = !isSending && loadUnansweredMessage(cell);
  setChildren("reply", truncateText(text));
  setChildren("reply-note", unanswered ? describeUnansweredMessage(unanswered) : note);
  getElement("retry").hidden = !unanswered;
  getElement("call").ariaBusy = isSending;
}

/** Connects the form to `cell` until `signal` aborts. */
export function openCallForm(cell, signal) {
  const form = getElement("call");
  async function submitMessage(getMessage) {
    if (form.ariaBusy === "true") return;
    renderReply(cell, "Sending…", "", true);
    const [text, note] = await getMessage()
      .then((message) => sendMessage(cell, message, signal))
      .catch((error) => [error.message, "The message was not sent."]);
    if (!signal.aborted) renderReply(cell, text, note, false);
  }
  form.reset();
  renderReply(cell, "", "", false);
  form.onsubmit = () => submitMessage(() => createMessage(cell, form, signal));
  getElement("retry").onclick = () => submitMessage(async () => loadUnansweredMessage(cell));
  // A double click or a held Enter key is one command. Returning false cancels the event.
  getElement("send").onclick = ({ detail: clickCount }) => clickCount < 2;
  form.onkeydown = ({ key, repeat }) => !(key === "Enter" && repeat);
}
