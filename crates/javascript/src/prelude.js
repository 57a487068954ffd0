// Builds the API of cell.d.ts on the native functions of bindings.rs, and calls a cell's methods.
// It runs in every new runtime, before the user's module. Limits are enforced natively, so a
// script that modifies these objects affects only its own run.

/**
 * @typedef {object} Host
 * @property {(isReadOnly: boolean) => void} beginMethod
 * @property {() => never} rejectUnknownMethod
 * @property {() => string} readName
 * @property {() => string | undefined} readPayload Returns `undefined` for invalid UTF-8.
 * @property {(reply: string) => void} setReply
 * @property {() => number} readTime
 * @property {() => number} generateRandom
 * @property {(line: string) => void} writeLog
 * @property {(key: string) => string | undefined} getValue
 * @property {(key: string, value: string) => void} putValue
 * @property {CellState["delete"]} deleteValue
 * @property {(prefix: string) => string[]} listKeys
 * @property {CellState["getLength"]} getLength
 * @property {(key: string, offset: number, length: number) => number[] | undefined} readRange
 * @property {CellState["writeRange"]} writeRange
 * @property {Cell["emitText"]} emitEvent
 * @property {(destination: string, method: string, payload: string) => void} sendMessage
 * @property {(...values: [string, string, string, number, number | undefined]) => void} setTimer
 * @property {Cell["cancelTimer"]} cancelTimer
 *
 * @typedef {object} Exports
 * @property {Record<string, (cell: Cell, payload: unknown) => unknown>} default
 * @property {string[]} [readOnly]
 * @property {string[]} [textPayload]
 * @property {(cell: Cell, sourceDeployment: number) => unknown} [migrate]
 */

/** @param {unknown} value */
function encodeJson(value) {
  return JSON.stringify(value) ?? "null";
}

/**
 * Encodes an omitted payload as empty text, which the receiving method sees as `undefined`.
 * @param {unknown} payload
 */
function encodePayload(payload) {
  return JSON.stringify(payload) ?? "";
}

/** @param {string | undefined} text @param {boolean} isText @returns {unknown} */
function decodePayload(text, isText) {
  if (text === undefined) throw new TypeError("invalid payload: it is not UTF-8");
  if (isText) return text;
  try {
    return text === "" ? undefined : JSON.parse(text);
  } catch (error) {
    if (error instanceof SyntaxError) error.message = `invalid payload: ${error.message}`;
    throw error;
  }
}

/** @param {unknown} value */
function formatLogValue(value) {
  if (typeof value !== "object" || value instanceof Error) return String(value);
  try {
    return encodeJson(value);
  } catch (error) {
    return `[${String(error)}]`;
  }
}

/** @param {string} name @param {unknown} value */
function checkDuration(name, value) {
  if (typeof value === "number" && value >= 0 && value < Infinity) return Math.round(value);
  throw new RangeError(`${name} must be a finite, non-negative number, got ${String(value)}`);
}

/** @param {Host} host @returns {CellState} */
function createState(host) {
  /** @param {string} key */
  function getValue(key) {
    const text = host.getValue(key);
    return text === undefined ? undefined : JSON.parse(text);
  }
  return {
    get: getValue,
    put: (key, value) => host.putValue(key, encodeJson(value)),
    delete: host.deleteValue,
    listKeys: (prefix = "") => host.listKeys(prefix),
    scan: (prefix = "") => host.listKeys(prefix).map((key) => [key, getValue(key)]),
    getLength: host.getLength,
    readRange(key, offset, length) {
      const bytes = host.readRange(key, offset, length);
      return bytes && new Uint8Array(bytes);
    },
    writeRange: host.writeRange,
  };
}

/** @param {Host} host @returns {Cell} */
function createCell(host) {
  return {
    get name() {
      return host.readName();
    },
    get instanceName() {
      return this.name.slice(this.name.indexOf("/") + 1);
    },
    state: createState(host),
    emit: (event, payload) => host.emitEvent(event, encodeJson(payload)),
    emitText: host.emitEvent,
    send(destination, method, payload) {
      host.sendMessage(destination, method, encodePayload(payload));
    },
    setTimer(name, { periodMs, delayMs = periodMs, method = name, payload }) {
      const period = periodMs === undefined ? undefined : checkDuration("periodMs", periodMs);
      const delay = checkDuration("delayMs", delayMs);
      host.setTimer(name, method, encodePayload(payload), delay, period);
    },
    cancelTimer: host.cancelTimer,
    log: (...values) => host.writeLog(values.map(formatLogValue).join(" ").toWellFormed()),
  };
}

/**
 * Makes `Date` use swarm time, `Math.random` use the run's seed, and `console` use the cell's log.
 * @param {Host} host @param {Cell["log"]} log
 */
function installGlobals(host, log) {
  Math.random = host.generateRandom;
  Date.now = host.readTime;
  globalThis.Date = Date.prototype.constructor = new Proxy(Date, {
    apply: () => new Date().toString(),
    construct: (target, values, newTarget) =>
      Reflect.construct(target, values.length > 0 ? values : [host.readTime()], newTarget),
  });
  Object.assign(globalThis, { console: { log, debug: log, info: log, warn: log, error: log } });
}

/** @param {Exports} exports @returns {[[name: string, isReadOnly: boolean][], boolean]} */
function describeExports({ default: methods, readOnly = [], textPayload = [], migrate }) {
  if (typeof methods !== "object" || methods === null) {
    throw new TypeError("the default export must be an object whose functions are the methods");
  }
  if (migrate !== undefined && typeof migrate !== "function") {
    throw new TypeError("the export migrate must be a function");
  }
  const names = Object.keys(methods).filter((name) => typeof methods[name] === "function");
  for (const [exportName, list] of Object.entries({ readOnly, textPayload })) {
    if (!Array.isArray(list) || !list.every((name) => names.includes(name))) {
      throw new TypeError(`${exportName} must be an array of method names: ${encodeJson(list)}`);
    }
  }
  return [names.map((name) => [name, readOnly.includes(name)]), migrate !== undefined];
}

/** @param {Host} host */
export default function initializeRuntime(host) {
  const cell = createCell(host);
  installGlobals(host, cell.log);

  /** @param {Exports} exports @param {string} name @param {number | undefined} migrationSource */
  async function runMethod(exports, name, migrationSource) {
    const { default: methods, readOnly = [], textPayload = [], migrate } = exports;
    const method = Object.hasOwn(methods, name) ? methods[name] : undefined;
    if (typeof method !== "function") return host.rejectUnknownMethod();
    if (migrationSource !== undefined) await migrate?.(cell, migrationSource);
    host.beginMethod(readOnly.includes(name));
    const payload = decodePayload(host.readPayload(), textPayload.includes(name));
    host.setReply(encodeJson(await method.call(methods, cell, payload)));
  }

  return { describeExports, runMethod };
}
