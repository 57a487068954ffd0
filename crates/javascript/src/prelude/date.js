// Makes `Date` read the swarm's calendar time, and makes its local time that of the site's time zone.
// The process itself is in UTC, so each local method is the native one applied to a shifted time.

const DAY_MS = 86_400_000;
const FIELDS = ["FullYear", "Year", "Month", "Date", "Hours", "Minutes", "Seconds", "Milliseconds"];
/** Matches text that `Date.parse` does not read as local time: an ISO date, or one with a zone. */
const ABSOLUTE_TIME_PATTERN =
  /^[+-]?\d{4,6}(-\d\d){0,2}$|\d\s*Z|\b(GMT|UTC?|[ECMP][SD]T|[WCE]ES?T)\b|:[\d.]+\s*([AP]M\s*)?[+-]\d/i;
const NativeDate = Date;
const nativeParse = Date.parse;

/** @type {Host} */
let host;

/** @param {number} unixMs @param {string} [timeZone] */
function getOffsetMs(unixMs, timeZone) {
  return Number.isNaN(unixMs) ? NaN : host.getUtcOffsetMs(unixMs, timeZone);
}

/**
 * Returns a date whose UTC fields are the local fields of `date`.
 * @param {Date} date @param {string} [timeZone]
 */
function shiftToLocal(date, timeZone) {
  return new NativeDate(date.getTime() + getOffsetMs(date.getTime(), timeZone));
}

/**
 * As ECMAScript specifies, a repeated or skipped local time uses the offset before the transition.
 * @param {number} localMs
 */
function convertToUnixMs(localMs) {
  const offsets = [getOffsetMs(localMs - DAY_MS), getOffsetMs(localMs + DAY_MS)];
  return (
    localMs - (offsets.find((offset) => getOffsetMs(localMs - offset) === offset) ?? offsets[0])
  );
}

/** @param {string} text */
function parseDate(text) {
  return ABSOLUTE_TIME_PATTERN.test(text) ? nativeParse(text) : convertToUnixMs(nativeParse(text));
}

/** @param {unknown[]} values The arguments of `new Date`. */
function convertConstructorArguments(values) {
  if (values.length === 0) return host.readTime();
  if (values.length > 1) return convertToUnixMs(Reflect.apply(NativeDate.UTC, undefined, values));
  return typeof values[0] === "string" ? parseDate(values[0]) : values[0];
}

/**
 * @param {string} name
 * @param {(date: Date, native: (...values: unknown[]) => never, values: unknown[]) => unknown} replacement
 */
function replaceMethod(name, replacement) {
  const native = Reflect.get(NativeDate.prototype, name);
  /** @this {Date} @param {unknown[]} values */
  function callReplacement(...values) {
    return replacement(this, native, values);
  }
  Reflect.set(NativeDate.prototype, name, callReplacement);
}

/** @param {Date} date @param {() => number} native */
function getField(date, native) {
  return native.call(shiftToLocal(date));
}

/** @param {Date} date @param {(...values: unknown[]) => number} native @param {unknown[]} values */
function setField(date, native, values) {
  return date.setTime(convertToUnixMs(native.apply(shiftToLocal(date), values)));
}

/** @param {Date} date @param {() => string} native */
function formatLocalTime(date, native) {
  return native.call(shiftToLocal(date)).replace("GMT+0000", () => {
    const offsetMs = getOffsetMs(date.getTime());
    const digits = new NativeDate(Math.abs(offsetMs)).toISOString().slice(11, 16).replace(":", "");
    return `GMT${offsetMs < 0 ? "-" : "+"}${digits}`;
  });
}

/** @param {string} name @param {Date} date @param {unknown[]} values */
function formatForLocale(name, date, [locale = "en-US", options = {}]) {
  if (locale !== "en-US") {
    throw new RangeError(`${name} supports only the locale "en-US"; see cell.getLocalTime()`);
  }
  host.checkOptions(name, options, { timeZone: "string", hour12: "boolean" });
  const { timeZone, hour12 = true } = /** @type {Intl.DateTimeFormatOptions} */ (options);
  const local = shiftToLocal(date, timeZone);
  if (Number.isNaN(local.getTime())) return "Invalid Date";
  const day = `${local.getUTCMonth() + 1}/${local.getUTCDate()}/${local.getUTCFullYear()}`;
  const hour = local.getUTCHours();
  let time = local.toISOString().slice(-13, -5);
  if (hour12) time = `${hour % 12 || 12}${time.slice(2)} ${hour < 12 ? "AM" : "PM"}`;
  if (name === "toLocaleString") return `${day}, ${time}`;
  return name === "toLocaleDateString" ? day : time;
}

/** @param {Host} nativeFunctions */
export default function installDate(nativeFunctions) {
  host = nativeFunctions;
  for (const field of [...FIELDS, "Day"]) replaceMethod(`get${field}`, getField);
  for (const field of FIELDS) replaceMethod(`set${field}`, setField);
  replaceMethod("getTimezoneOffset", (date) => 0 - getOffsetMs(date.getTime()) / 60_000);
  for (const part of ["", "Date", "Time"]) {
    const name = `toLocale${part}String`;
    replaceMethod(`to${part}String`, formatLocalTime);
    replaceMethod(name, (date, _native, values) => formatForLocale(name, date, values));
  }
  NativeDate.now = host.readTime;
  NativeDate.parse = parseDate;
  globalThis.Date = NativeDate.prototype.constructor = new Proxy(NativeDate, {
    apply: () => new Date().toString(),
    construct: (target, values, newTarget) =>
      Reflect.construct(target, [convertConstructorArguments(values)], newTarget),
  });
}
