// The module "cellswarm:test", which testing.d.ts declares.

/* global testHost */

/**
 * A rejection of the returned promise fails the enclosing test, whether or not that awaits it.
 * @param {string} name @param {() => unknown} body
 */
async function runNestedTest(name, body) {
  try {
    await body();
  } catch (failure) {
    const error = failure instanceof Error ? failure : new Error(testHost.formatValue(failure));
    error.message = `${name}: ${error.message}`;
    throw error;
  }
}

/** @param {string} name @param {() => unknown} body */
export function test(name, body) {
  if (!testHost.tests) return runNestedTest(name, body);
  testHost.tests.push([name, body]);
}

/** @param {object} request A `Request` of cells.rs. */
function executeRequest(request) {
  return JSON.parse(testHost.executeRequest(request));
}

/** @param {unknown} value @returns {value is Record<string, unknown>} */
function isContainer(value) {
  return Array.isArray(value) || Object.prototype.toString.call(value) === "[object Object]";
}

/** @param {unknown} left @param {unknown} right @returns {boolean} */
function isEqual(left, right) {
  if (!isContainer(left) || !isContainer(right)) return left === right || Object.is(left, right);
  if (Array.isArray(left) !== Array.isArray(right)) return false;
  const keys = ["length", ...Object.keys(left), ...Object.keys(right)];
  return keys.every((key) => isEqual(left[key], right[key]));
}

/** @type {typeof import("cellswarm:test").assert} */
export const assert = {
  ok(condition, message = "the condition is false") {
    if (!condition) throw new Error(message);
  },
  equal(actual, expected) {
    if (isEqual(actual, expected)) return;
    throw new Error(
      `expected ${testHost.formatValue(expected)}, got ${testHost.formatValue(actual)}`,
    );
  },
  throws(body, expectedText = "") {
    try {
      body();
    } catch (error) {
      if (String(error).includes(expectedText)) return;
      throw new Error(`expected an error with "${expectedText}", got ${String(error)}`);
    }
    throw new Error("expected an error, but the function returned");
  },
};

export class TestCell {
  #index;
  /** @type {import("cellswarm:test").RecordedEvent[]} */
  #events = [];
  /** @type {[sequence: number, send: import("cellswarm:test").RecordedSend, cause: unknown][]} */
  #sends = [];
  /** @type {string[]} */
  #logLines = [];

  /** @param {string} path */
  constructor(path, name = "test/cell") {
    this.name = name;
    this.#index = executeRequest({ CreateCell: { path, name } });
  }

  /** @param {object} operation An `Operation` of cells.rs. */
  #applyOperation(operation) {
    const response = executeRequest({ ApplyOperation: { index: this.#index, operation } });
    this.#events = this.#events.concat(response.events);
    this.#sends = this.#sends.concat(response.sends);
    this.#logLines = this.#logLines.concat(response.log_lines);
    if (response.error !== null) throw new Error(response.error);
    return response.value;
  }

  /** @param {string} method @param {unknown} payload */
  call(method, payload, { caller = "test" } = {}) {
    return this.#runMethod({ Call: caller }, method, payload);
  }

  /** @param {object} sender A `Sender` of cells.rs. @param {string} method @param {unknown} payload */
  #runMethod(sender, method, payload) {
    return this.#applyOperation({
      Call: { sender, method, payload: payload === undefined ? [] : [payload] },
    });
  }

  /** @param {number} durationMs */
  advanceTime(durationMs) {
    this.#applyOperation({ AdvanceTime: durationMs });
  }

  /** @param {string | number} time */
  setTime(time, options = {}) {
    this.#applyOperation({ SetTime: { ...options, unixMs: new Date(time).getTime() } });
  }

  /** @param {string} name */
  getTimerDelay(name) {
    return this.#applyOperation({ GetTimerDelay: name });
  }

  /** @param {string} name */
  getCurrentValue(name) {
    return this.#applyOperation({ GetCurrentValue: name });
  }

  /** @param {string} series @param {number} [durationMs] */
  getHistory(series, durationMs) {
    return this.#applyOperation({ GetHistory: [series, durationMs ?? null] });
  }

  deleteCell() {
    this.#applyOperation({ DeleteCell: null });
  }

  /** @param {string} key */
  getState(key) {
    return this.#applyOperation({ GetState: key });
  }

  /** @param {string} key @param {unknown} value */
  putState(key, value) {
    this.#applyOperation({ PutState: [key, value] });
  }

  /** @param {string} path */
  upgradeType(path) {
    executeRequest({ UpgradeType: { index: this.#index, path } });
  }

  takeEvents() {
    return this.#events.splice(0);
  }

  takeSends() {
    this.#applyOperation({ ClearSends: null });
    return this.#sends.splice(0).map(([, send]) => send);
  }

  takeReplies() {
    return this.#applyOperation({ TakeReplies: null });
  }

  takeLogLines() {
    return this.#logLines.splice(0);
  }

  /** @param {TestCell[]} destinations */
  deliverSends(...destinations) {
    for (const entry of [...this.#sends]) {
      const [sequence, { destination, method, payload, onReply, onError }, cause] = entry;
      const cell = destinations.find(({ name }) => name === destination);
      if (!cell) continue;
      this.#sends.splice(this.#sends.indexOf(entry), 1);
      let callback, outcome, hasArrived;
      try {
        this.#applyOperation({ RemoveSend: sequence });
        hasArrived = true;
        const reply = cell.#runMethod({ Send: [this.name, cause] }, method, payload);
        [callback, outcome] = [onReply, { reply }];
      } catch (failure) {
        if (!onError || !(failure instanceof Error)) throw failure;
        const [error, message] = failure.message.split(/: (.*)/s);
        // On a node, the send would wait for the outbox of its destination.
        if (hasArrived && error === "outbox_full") throw failure;
        [callback, outcome] = [onError, { error, message }];
      }
      const argument = { destination, method, payload: payload ?? null, ...outcome };
      if (callback) this.#runMethod({ Callback: cause }, callback, argument);
    }
  }
}
