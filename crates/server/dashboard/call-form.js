// The form that calls a cell. Send always creates a new message ID. Only Retry repeats one: that of
// the cell's last message, while its outcome is unknown.

import { formatCellPath, requestJson, requestText } from "./api.js";
import { getElement, setChildren, truncateText } from "./dom.js";

const KEY_PREFIX = "cellswarm-messages:";
const MAX_UNANSWERED_MESSAGES = 20;
/** Two taps, clicks or key presses within this time are one command, unless the form was edited. */
const DOUBLE_PRESS_MS = 1000;
const DUPLICATE_NOTE =
  "The message ran earlier and did not run again, so its reply may be out of date.";
/** The message took effect, although it has no reply. */
const APPLIED_CODES = ["already_applied", "reply_expired"];
/** These errors come from the cell's record of the message ID, so they hold for every attempt. */
const CONCLUSIVE_CODES = [...APPLIED_CODES, "handler_error", "handler_trapped", "state_too_large"];
/** By cell: the promise of the result of the message in progress. It outlives its page. */
const pendingReplies = new Map();
/** By cell: the note on the last Send that was refused during the message in progress. */
const refusalNotes = new Map();
const { signal: neverAbortedSignal } = new AbortController();

/** Oldest first. A message without `headers` has not been sent. */
function loadUnansweredMessages(cell) {
  return JSON.parse(sessionStorage.getItem(KEY_PREFIX + cell)) ?? [];
}

function storeUnansweredMessages(cell, messages) {
  sessionStorage.setItem(KEY_PREFIX + cell, JSON.stringify(messages));
}

/** Retry must not run a message after a later one. */
function getRetryableMessage(cell) {
  const message = loadUnansweredMessages(cell).at(-1);
  return message?.isSuperseded ? undefined : message;
}

async function sendNewMessage(cell, form) {
  const message = { method: form.methodName.value.trim(), body: form.payload.value };
  const earlierMessages = loadUnansweredMessages(cell).slice(1 - MAX_UNANSWERED_MESSAGES);
  try {
    storeUnansweredMessages(cell, [...earlierMessages, message]);
    const path = formatCellPath(cell, "version");
    message.headers = {
      "Cell-Sender": `dashboard-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`,
      "Cell-Sequence": 1,
      "Cell-Audit": true,
      "Cell-Since": (await requestJson(path, { signal: neverAbortedSignal })).version,
    };
    storeUnansweredMessages(cell, [...earlierMessages, message]);
  } catch (error) {
    storeUnansweredMessages(cell, earlierMessages);
    return [error.message, "The message was not sent.", true];
  }
  return sendLastMessage(cell, false);
}

/** Returns the reply or the error, a note if it is that of an earlier attempt, and true for an error. */
async function sendLastMessage(cell, isRetry) {
  const earlierMessages = loadUnansweredMessages(cell);
  const { method, body, headers } = earlierMessages.pop();
  const options = { method: "POST", headers, body, signal: neverAbortedSignal };
  const { text, code, isDuplicate, hasFailed } = await requestText(
    formatCellPath(cell, method),
    options,
  ).catch((error) => ({ ...error, text: error.message, hasFailed: true }));
  const isRecorded = !hasFailed || isDuplicate || CONCLUSIVE_CODES.includes(code);
  // The refusal of a retry says nothing about the earlier attempt.
  const isRefused = !isRetry && ![undefined, "unavailable", "overloaded"].includes(code);
  if (isRecorded || isRefused) {
    const mayHaveEffect = !hasFailed || APPLIED_CODES.includes(code);
    if (mayHaveEffect) for (const message of earlierMessages) message.isSuperseded = true;
    storeUnansweredMessages(cell, earlierMessages);
  }
  const ranEarlier = isRetry && (isDuplicate || code === "already_applied");
  return [text || "Empty reply", ranEarlier ? DUPLICATE_NOTE : "", hasFailed];
}

function formatMessage({ method, body }) {
  return truncateText(`${method} ${body}`.trim());
}

/** Forgets a message that a reload has interrupted before it was sent, and returns a note. */
function removeUnsentMessage(cell) {
  const messages = loadUnansweredMessages(cell);
  if (!messages.length || messages.at(-1).headers) return "";
  const note = `The message was not sent: ${formatMessage(messages.pop())}.`;
  storeUnansweredMessages(cell, messages);
  return note;
}

function describeUnansweredMessages(cell) {
  const names = loadUnansweredMessages(cell).map(formatMessage);
  const retryNote = getRetryableMessage(cell)
    ? `The outcome is unknown for: ${names.pop()}. ` +
      "Retry repeats it, and it takes effect at most once. Send creates another message. "
    : "";
  return (
    retryNote + (names.length ? `Earlier messages that may have run: ${names.join("; ")}.` : "")
  );
}

function renderReply(cell, text, note, isSending, hasFailed = false) {
  setChildren("reply", text);
  getElement("reply").classList.toggle("error", hasFailed);
  setChildren("reply-note", `${note} ${isSending ? "" : describeUnansweredMessages(cell)}`.trim());
  getElement("retry").hidden = isSending || !getRetryableMessage(cell);
  getElement("call").ariaBusy = isSending;
}

/** Connects the form to `cell` until `signal` aborts. */
export function openCallForm(cell, signal) {
  const form = getElement("call");
  let lastPressTime = -Infinity;
  async function showPendingReply() {
    renderReply(cell, "Sending…", refusalNotes.get(cell) ?? "", true);
    const [text, note, hasFailed] = await pendingReplies.get(cell);
    if (signal.aborted) return;
    pendingReplies.delete(cell);
    renderReply(cell, text, `${note} ${refusalNotes.get(cell) ?? ""}`, false, hasFailed);
    refusalNotes.delete(cell);
  }
  function submitMessage(sendMessage) {
    if (pendingReplies.has(cell)) {
      const name = formatMessage({ method: form.methodName.value, body: form.payload.value });
      const note = `Not sent: ${name}. An earlier message was in progress, and this is its result.`;
      refusalNotes.set(cell, note);
      return renderReply(cell, "Sending…", note, true);
    }
    pendingReplies.set(cell, sendMessage());
    showPendingReply();
  }
  form.reset();
  if (pendingReplies.has(cell)) showPendingReply();
  else renderReply(cell, "", removeUnsentMessage(cell), false);
  form.onsubmit = () => submitMessage(() => sendNewMessage(cell, form));
  getElement("retry").onclick = () => submitMessage(() => sendLastMessage(cell, true));
  // A double click, a double press or a held key is one command. Returning false cancels the event.
  getElement("send").onclick = ({ detail: clickCount, timeStamp }) => {
    const isDoublePress = timeStamp - lastPressTime < DOUBLE_PRESS_MS;
    lastPressTime = timeStamp;
    return clickCount < 2 && !isDoublePress;
  };
  form.oninput = () => (lastPressTime = -Infinity);
  form.onkeydown = ({ key, repeat }) => !(key === "Enter" && repeat);
}
