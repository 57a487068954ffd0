// Builds the page. Strings only ever become text nodes or attribute values, never HTML.

const SVG_TAGS = new Set(["svg", "line", "polyline", "text"]);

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

/** Leaves unchanged content alone, so that a refresh keeps the text selection and focus. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}

export function renderTable(id, header, rows) {
  const createRow = (tag, fields) =>
    createElement("tr", {}, ...fields.map((field) => createElement(tag, {}, field)));
  setChildren(
    id,
    createRow("th", rows.length ? header : ["None"]),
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

export function formatCellHash(cell) {
  return `#${new URLSearchParams({ cell })}`;
}

export function createCellLink(cell) {
  return cell.startsWith("$") ? cell : createElement("a", { href: formatCellHash(cell) }, cell);
}

export function formatNumber(number) {
  return Math.round(number).toLocaleString("en");
}
