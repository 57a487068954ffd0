// The web platform's `TextEncoder`, `TextDecoder` and `structuredClone`, which libraries expect.

/** @type {Host} */
let host;

class TextEncoder {
  encoding = "utf-8";

  encode(text = "") {
    return host.encodeUtf8(String(text).toWellFormed());
  }
}

class TextDecoder {
  encoding = "utf-8";

  /** @param {{ fatal?: boolean, ignoreBOM?: boolean }} options */
  constructor(label = "utf-8", options = {}) {
    if (!["utf-8", "utf8"].includes(label.toLowerCase())) {
      throw new RangeError(`TextDecoder supports only UTF-8, got "${label}"`);
    }
    host.checkOptions("TextDecoder", options, { fatal: "boolean", ignoreBOM: "boolean" });
    this.fatal = options.fatal ?? false;
    this.ignoreBOM = options.ignoreBOM ?? false;
  }

  /** @param {ArrayBuffer | ArrayBufferView} input */
  decode(input = new ArrayBuffer(0), options = {}) {
    host.checkOptions("TextDecoder.decode", options, {});
    const { buffer, byteOffset, byteLength } = ArrayBuffer.isView(input)
      ? input
      : new DataView(input);
    const text = host.decodeUtf8(new Uint8Array(buffer, byteOffset, byteLength), this.fatal);
    if (text === undefined) throw new TypeError("the input of TextDecoder.decode is not UTF-8");
    return text.startsWith("\ufeff") && !this.ignoreBOM ? text.slice(1) : text;
  }
}

/**
 * Returns the copy of an object that has no enumerable content, or else `undefined`.
 * @param {object} value @param {Map<unknown, unknown>} copies
 */
function cloneLeaf(value, copies) {
  if (value instanceof Date) return new Date(value.getTime());
  if (value instanceof RegExp) return new RegExp(value);
  if (value instanceof ArrayBuffer) return value.slice(0);
  if ([Number, String, Boolean, BigInt].some((type) => value instanceof type)) {
    return Object(value.valueOf());
  }
  if (!ArrayBuffer.isView(value)) return undefined;
  const length = "length" in value ? value.length : value.byteLength;
  const buffer = cloneValue(value.buffer, copies);
  return Reflect.construct(value.constructor, [buffer, value.byteOffset, length]);
}

/** @param {object} value */
function createContainer(value) {
  if (Array.isArray(value)) return new Array(value.length);
  if (value instanceof Map) return new Map();
  if (value instanceof Set) return new Set();
  if (!(value instanceof Error)) return {};
  const types = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
  return new (types.find(({ name }) => name === value.name) ?? Error)(value.message);
}

/**
 * @param {unknown} value @param {Map<unknown, unknown>} copies The copy of each object seen so far.
 * @returns {unknown}
 */
function cloneValue(value, copies) {
  if (typeof value !== "symbol" && Object(value) !== value) return value;
  const types = [Function, Promise, WeakMap, WeakSet];
  if (typeof value === "symbol" || types.some((type) => value instanceof type)) {
    const exceptionType = Reflect.get(globalThis, "DOMException");
    throw new exceptionType(`${host.formatValue(value)} cannot be cloned`, "DataCloneError");
  }
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  const leaf = cloneLeaf(value, copies);
  const copy = leaf ?? createContainer(value);
  copies.set(value, copy);
  if (value instanceof Map) {
    for (const [key, item] of value) copy.set(cloneValue(key, copies), cloneValue(item, copies));
  } else if (value instanceof Set) {
    for (const item of value) copy.add(cloneValue(item, copies));
  } else if (value instanceof Error) {
    if ("cause" in value) copy.cause = cloneValue(value.cause, copies);
  } else if (!leaf) {
    const attributes = { writable: true, enumerable: true, configurable: true };
    for (const [key, item] of Object.entries(value)) {
      Object.defineProperty(copy, key, { ...attributes, value: cloneValue(item, copies) });
    }
  }
  return copy;
}

/** @param {unknown} value */
function structuredClone(value, options = {}) {
  // `values.map(structuredClone)` passes an index.
  if (typeof options === "object") host.checkOptions("structuredClone", options, {});
  return cloneValue(value, new Map());
}

/** @param {Host} nativeFunctions */
export default function installWebGlobals(nativeFunctions) {
  host = nativeFunctions;
  Object.assign(globalThis, { TextEncoder, TextDecoder, structuredClone });
}
