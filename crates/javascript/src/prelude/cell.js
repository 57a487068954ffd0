// Builds the `Cell` of cell.d.ts, `console` and `Math.random` on the native functions.

const EVENT_OPTIONS = { retain: "boolean", expiresInMs: "number", fallback: "any" };
const TEXT_EVENT_OPTIONS = { ...EVENT_OPTIONS, fallback: "string" };
const SEND_OPTIONS = { onReply: "string", onError: "string", expiresInMs: "number" };
const REPLY_OPTIONS = { expiresInMs: "number" };
const TIMER_OPTIONS = {
  delayMs: "number",
  periodMs: "number",
  at: "number",
  cron: "string",
  method: "string",
  payload: "any",
  retry: "string",
};

/** @type {Host} */
let host;

/** @param {unknown} value */
function formatLogValue(value) {
  return typeof value !== "object" || value instanceof Error
    ? String(value)
    : host.formatValue(value);
}

/** @type {Cell["log"]} */
function writeLog(...values) {
  host.writeLog(values.map(formatLogValue).join(" ").toWellFormed());
}

/** @param {string} name @param {number | undefined} value */
function roundMilliseconds(name, value) {
  if (value === undefined) return undefined;
  if (value >= 0 && value <= Number.MAX_SAFE_INTEGER) return Math.round(value);
  throw new RangeError(`${name} must be a finite, non-negative number, got ${value}`);
}

/** @param {string} name @param {unknown} payload @param {boolean} isText @param {CellEventOptions} options */
function emitEvent(name, payload, isText, options = {}) {
  if (isText) host.checkOptions("emitText", options, TEXT_EVENT_OPTIONS);
  else host.checkOptions("emit", options, EVENT_OPTIONS);
  const expiresInMs = roundMilliseconds("expiresInMs", options.expiresInMs);
  host.emitEvent(name, payload, isText, options.retain ?? true, expiresInMs, options.fallback);
}

/** @type {Cell["send"]} */
function sendMessage(destination, method, payload, options = {}) {
  host.checkOptions("send", options, SEND_OPTIONS);
  const expiresInMs = roundMilliseconds("expiresInMs", options.expiresInMs);
  host.sendMessage(destination, method, payload, options.onReply, options.onError, expiresInMs);
}

/** @type {Cell["setTimer"]} */
function setTimer(name, options) {
  host.checkOptions("setTimer", options, TIMER_OPTIONS);
  const { periodMs, delayMs = periodMs, at, cron, method = name, payload, retry } = options;
  if (Number(delayMs !== undefined) + Number(at !== undefined) + Number(cron !== undefined) !== 1) {
    throw new TypeError("setTimer needs exactly one of: delayMs or periodMs, at, cron");
  }
  if (retry !== undefined && retry !== "always") {
    throw new RangeError(`retry of setTimer must be "always" or omitted, got "${String(retry)}"`);
  }
  const schedule = {
    periodMs: roundMilliseconds("periodMs", periodMs),
    delayMs: roundMilliseconds("delayMs", delayMs),
    at: roundMilliseconds("at", at),
    cron,
  };
  host.setTimer(name, method, payload, schedule, retry === "always");
}

/** @type {Cell["deferReply"]} */
function deferReply(options = {}) {
  host.checkOptions("deferReply", options, REPLY_OPTIONS);
  return host.deferReply(roundMilliseconds("expiresInMs", options.expiresInMs));
}

/** @type {Cell["reply"]} */
function giveReply(id, value = null) {
  if (typeof id !== "string") {
    throw new TypeError(`the ID of a reply must be the result of deferReply, got ${String(id)}`);
  }
  host.giveReply(id, value);
}

/** @returns {CellState} */
function createState() {
  return {
    get: host.getValue,
    put: host.putValue,
    delete: host.deleteValue,
    listKeys: (prefix = "") => host.listKeys(prefix),
    scan: (prefix = "") =>
      host.listKeys(prefix).map((key) => [key, /** @type {never} */ (host.getValue(key))]),
    getLength: host.getLength,
    readRange: host.readRange,
    writeRange: host.writeRange,
  };
}

/** @param {Host} nativeFunctions @returns {Cell} */
export default function createCell(nativeFunctions) {
  host = nativeFunctions;
  Math.random = host.generateRandom;
  const log = writeLog;
  Object.assign(globalThis, { console: { log, debug: log, info: log, warn: log, error: log } });
  return {
    get name() {
      return host.readName();
    },
    get instanceName() {
      const name = host.readName();
      return name.slice(name.indexOf("/") + 1);
    },
    get isTimeVerified() {
      return host.isTimeVerified();
    },
    get message() {
      return JSON.parse(host.readMessage());
    },
    getLocalTime: () => JSON.parse(host.readLocalTime()),
    state: createState(),
    emit: (name, payload = null, options) => emitEvent(name, payload, false, options),
    emitText: (name, text, options) => emitEvent(name, text, true, options),
    send: sendMessage,
    setTimer,
    cancelTimer: host.cancelTimer,
    deferReply,
    reply: giveReply,
    recordSample: host.recordSample,
    deleteSeries: host.deleteSeries,
    log,
  };
}
