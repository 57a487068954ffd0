// Makes an option that is unknown, misspelt or unsupported throw, instead of being ignored.

/** @type {Host["checkOptions"]} */
function checkOptions(functionName, options, allowedTypes) {
  if (typeof options !== "object" || options === null) {
    throw new TypeError(`the options of ${functionName} must be an object, got ${String(options)}`);
  }
  for (const name in options) {
    const value = /** @type {Record<string, unknown>} */ (options)[name];
    if (typeof value === allowedTypes[name]) continue;
    if (!Object.hasOwn(allowedTypes, name)) {
      const names = Object.keys(allowedTypes).join(", ") || "none";
      throw new TypeError(`${functionName} has no option "${name}"; its options are: ${names}`);
    }
    if (
      value !== undefined &&
      typeof value !== allowedTypes[name] &&
      allowedTypes[name] !== "any"
    ) {
      const actual = value === null ? "null" : typeof value;
      throw new TypeError(
        `${name} of ${functionName} must be a ${allowedTypes[name]}, got ${actual}`,
      );
    }
  }
}

/**
 * QuickJS ignores the locale and options, which follow the first `argumentCount` arguments.
 * @param {object} prototype @param {string} name @param {number} argumentCount
 */
function rejectLocaleArguments(prototype, name, argumentCount) {
  const original = Reflect.get(prototype, name);
  /** @this {unknown} @param {unknown[]} values */
  function callOriginal(...values) {
    if (values[argumentCount] !== undefined || values[argumentCount + 1] !== undefined) {
      throw new RangeError(`${name} supports no locale or options in a cell`);
    }
    return Reflect.apply(original, this, values);
  }
  Object.defineProperty(prototype, name, {
    value: callOriginal,
    writable: true,
    configurable: true,
  });
}

/** @param {Host} host */
export default function installOptionChecks(host) {
  host.checkOptions = checkOptions;
  for (const { prototype } of [Number, BigInt, Array, Object.getPrototypeOf(Uint8Array)]) {
    rejectLocaleArguments(prototype, "toLocaleString", 0);
  }
  rejectLocaleArguments(String.prototype, "toLocaleLowerCase", 0);
  rejectLocaleArguments(String.prototype, "toLocaleUpperCase", 0);
  rejectLocaleArguments(String.prototype, "localeCompare", 1);
}
