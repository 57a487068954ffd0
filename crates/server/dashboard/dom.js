// Builds the page. Strings only ever become text nodes or attribute values, never HTML.

const SVG_TAGS = new Set(["svg", "line", "polygon", "polyline", "text"]);
const MAX_SHOWN_CHARACTERS = 2000;

let timeFormat;

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Keeps the text selection if nothing changed, and the focus on the element with the same key. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (element.isEqualNode(replacement)) return;
  const focusKey = element.contains(document.activeElement) && document.activeElement.dataset.key;
  element.replaceChildren(...replacement.childNodes);
  if (focusKey)
    element.querySelector(`[data-key="${CSS.escape(focusKey)}"]`)?.focus({ preventScroll: true });
}

export function renderTable(id, header, rows, placeholder = "None") {
  const createRow = (tag, fields) =>
    createElement("tr", {}, ...fields.map((field) => createElement(tag, {}, field)));
  setChildren(
    id,
    createRow("th", rows.length ? header : [placeholder]),
    ...rows.map((row) => createRow("td", row)),
  );
}

/** Each entry is a label, a value and an optional class. */
export function renderSummary(id, entries) {
  const createEntry = ([label, value, className = ""]) =>
    createElement(
      "section",
      { class: className },
      createElement("strong", {}, value),
      createElement("span", { class: "hint" }, label),
    );
  setChildren(id, ...entries.map(createEntry));
}

function formatCellHash(cell) {
  return `#${new URLSearchParams({ cell })}`;
}

export function createCellLink(cell) {
  const attributes = { href: formatCellHash(cell), "data-key": cell };
  return cell.startsWith("$") ? cell : createElement("a", attributes, cell);
}

/** A long value scrolls. */
export function createValue(text) {
  return createElement("div", { class: "value" }, text);
}

export function truncateText(text) {
  return text.length > MAX_SHOWN_CHARACTERS ? `${text.slice(0, MAX_SHOWN_CHARACTERS)}…` : text;
}

/** Sets the IANA zone of all times. If the browser lacks it, they are in UTC. */
export function setTimeZone(zone) {
  const fields = { year: "numeric", month: "2-digit", day: "2-digit", timeZoneName: "short" };
  const options = { ...fields, hour: "2-digit", minute: "2-digit", second: "2-digit" };
  try {
    timeFormat = new Intl.DateTimeFormat("sv", { ...options, timeZone: zone });
  } catch {
    timeFormat = new Intl.DateTimeFormat("sv", { ...options, timeZone: "UTC" });
  }
}

/** Formats an RFC 3339 time, or Unix milliseconds, in the site's time zone. */
export function formatTime(time) {
  return timeFormat.format(new Date(time));
}

export function formatNumber(number) {
  return Math.round(number).toLocaleString("en");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}
