// Requests to the swarm, through the node that served the page or, if it fails, through another.
// The token lasts as long as the browser tab.

export const TOKEN_KEY = "cellswarm-token";
const DEADLINE_MS = 3000;
/** A node that sends nothing for this long has failed. Event streams have a 2 s heartbeat. */
const SILENCE_TIMEOUT_MS = DEADLINE_MS + 1000;

let currentOrigin = location.origin;
let otherOrigins = [];
let knownMembers = [];

export function getCurrentOrigin() {
  return currentOrigin;
}

export function isMemberDown({ status }) {
  return status === "down" || status === "evicted";
}

export function getMembers() {
  return knownMembers;
}

/** True for an error that is about the request or the token, and that a retry would repeat. */
export function isRefusal({ code }) {
  return ["invalid_request", "forbidden", "unknown_type", "too_large"].includes(code);
}

/** Sets the nodes to use after a failure. */
export function setMembers(members) {
  knownMembers = members;
  otherOrigins = members
    .filter((member) => member.http_address && !isMemberDown(member))
    .map((member) => `${location.protocol}//${member.http_address}`)
    .filter((origin) => origin !== location.origin);
}

/** Alternates with the page's own node, which may be the only one that the browser can reach. */
function replaceOrigin(failedOrigin) {
  if (failedOrigin !== currentOrigin) return;
  const candidates = failedOrigin === location.origin ? otherOrigins : [];
  currentOrigin = candidates[Math.floor(Math.random() * candidates.length)] ?? location.origin;
}

/** Yields the response and then each chunk of its text. */
async function* streamResponse(path, options) {
  const origin = currentOrigin;
  const controller = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
  };
  try {
    restartTimer();
    const response = await fetch(origin + path, {
      ...options,
      headers: {
        ...options.headers,
        Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
        "Cell-Timeout-Ms": DEADLINE_MS,
      },
      signal: AbortSignal.any([controller.signal, options.signal]),
    });
    // The node may be cut off from its peers.
    if (response.status === 503) replaceOrigin(origin);
    yield response;
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk; !(chunk = await reader.read()).done; restartTimer()) yield chunk.value;
  } catch (cause) {
    options.signal.throwIfAborted();
    replaceOrigin(origin);
    throw new Error(`${origin} does not answer`, { cause });
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

async function joinChunks(chunks) {
  let text = "";
  for await (const chunk of chunks) text += chunk;
  return text;
}

/** An error that the node returned has a `code`. `options.signal` is required. */
async function startRequest(path, options) {
  // `fetch` reports an invalid header like a failed node.
  if (/[^!-~]/.test(sessionStorage.getItem(TOKEN_KEY))) {
    const message = "the token has a space, a curly quote or another character outside ASCII";
    throw Object.assign(new Error(`unauthorized: ${message}`), { code: "unauthorized" });
  }
  const chunks = streamResponse(path, options);
  const { ok, headers } = (await chunks.next()).value;
  const isDuplicate = headers.has("Cell-Duplicate");
  if (ok) return { chunks, isDuplicate };
  const { error: code, message } = JSON.parse(await joinChunks(chunks));
  // A read has no outcome, so that advice would be taken for one about the user's last message.
  const text = options.method ? message : message.replace(/; the outcome is unknown.*/, "");
  throw Object.assign(new Error(`${code}: ${text}`), { code, isDuplicate });
}

export async function requestText(path, options) {
  const { chunks, isDuplicate } = await startRequest(path, options);
  return { text: await joinChunks(chunks), isDuplicate };
}

export async function requestJson(path, options) {
  return JSON.parse((await requestText(path, options)).text);
}

/** A reviver that keeps the digits of an integer above 2^53. */
function preserveLargeInteger(_key, value, context) {
  const isRounded = /^-?\d+$/.test(context?.source) && !Number.isSafeInteger(value);
  return isRounded ? JSON.rawJSON(context.source) : value;
}

/**
 * Joins the lists `field` of the pages of `path`, until they have at least `maxCount` rows. Yields
 * the result so far after each page; the last one has `isFinal`.
 */
export async function* requestPages(path, parameters, field, maxCount, signal) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const { unix_ms: time } = await requestJson("/v1/time", { signal });
  let [pages, rows, isFinal] = [[], [], false];
  while (!isFinal) {
    const { text } = await requestText(`${path}?${query}`, { signal });
    const page = JSON.parse(text, preserveLargeInteger);
    [pages, rows] = [[...pages, page], rows.concat(page[field])];
    const isTruncated = page.next !== null && rows.length >= maxCount;
    const isComplete = pages.every((page) => page.is_complete);
    isFinal = page.next === null || isTruncated;
    yield { time, pages, rows, isFinal, isTruncated, isComplete };
    query.set("after", page.next);
  }
}

/** True for TYPE/NAME. With any other text, `formatCellPath` would name another route. */
export function isCellName(text) {
  const parts = text.split("/");
  return parts.length === 2 && parts.every((part) => !["", ".", ".."].includes(part));
}

export function formatCellPath(cell, ...suffixes) {
  return `/v1/cells/${[...cell.split("/"), ...suffixes].map(encodeURIComponent).join("/")}`;
}

function parseEvent(message) {
  const getField = (name) =>
    message
      .split("\n")
      .filter((line) => line.startsWith(`${name}: `))
      .map((line) => line.slice(name.length + 2))
      .join("\n");
  const [token, name, time, payload] = ["id", "event", "time", "data"].map(getField);
  const expiryTime = performance.now() + Number(getField("expires_in_ms") || Infinity);
  const fallback = getField("fallback") || getField("fallback_base64");
  const isFallback = getField("is_fallback") === "true";
  const causeId = getField("cause_id");
  return { token, name, time, payload, expiryTime, fallback, isFallback, causeId };
}

/**
 * Yields the server-sent messages of `path` after the token `after`, until the stream ends. Only an
 * event has a `time`; the others are positions, gaps, errors and heartbeats.
 */
export async function* streamEvents(path, after, signal) {
  const { chunks } = await startRequest(path, { headers: { "Last-Event-ID": after }, signal });
  let remainder = "";
  for await (const chunk of chunks) {
    const messages = (remainder + chunk).split("\n\n");
    remainder = messages.pop();
    yield* messages.map(parseEvent);
  }
}
