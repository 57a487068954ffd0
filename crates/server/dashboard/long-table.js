// A table of many rows, which the user sorts by a column and reveals in steps.

import { compareNames, createElement, formatNumber, setChildren } from "./dom.js";

const STEP_ROW_COUNT = 200;

function compareValues(left, right) {
  if (typeof left === "number" && typeof right === "number") return left - right;
  return compareNames(String(left), String(right));
}

/**
 * Each column has a `title`, `getKey(row)` for sorting, and optionally `render(row)`. Until the user
 * selects a column, the rows keep their order. `view` holds the user's choices.
 */
export function renderLongTable(id, columns, rows, view) {
  const { sortIndex, direction, shownCount = STEP_ROW_COUNT } = view;
  const createButton = (key, text, change) => {
    const button = createElement("button", { type: "button", "data-key": key }, text);
    button.onclick = () => {
      change();
      view.render();
    };
    return button;
  };
  // An unchanged table keeps its buttons, so they must render the latest rows.
  view.render = () => renderLongTable(id, columns, rows, view);
  const getKey = columns[sortIndex]?.getKey;
  const sortedRows = getKey
    ? rows.toSorted((left, right) => direction * compareValues(getKey(left), getKey(right)))
    : rows;
  const headers = columns.map(({ title }, index) => {
    const order = index === sortIndex ? (direction > 0 ? "ascending" : "descending") : "none";
    const selectColumn = () => {
      view.direction = index === view.sortIndex ? -view.direction : 1;
      view.sortIndex = index;
    };
    return createElement("th", { "aria-sort": order }, createButton(title, title, selectColumn));
  });
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      ...columns.map(({ getKey, render = getKey }) => createElement("td", {}, render(row))),
    );
  const shownRows = sortedRows.slice(0, shownCount).map(createRow);
  const showMore = () => (view.shownCount = (view.shownCount ?? STEP_ROW_COUNT) + STEP_ROW_COUNT);
  const moreText = `Show more (${formatNumber(rows.length - shownCount)} remain)`;
  setChildren(
    id,
    rows.length
      ? createElement("table", {}, createElement("tr", {}, ...headers), ...shownRows)
      : "",
    rows.length > shownCount
      ? createElement("p", {}, createButton("more", moreText, showMore))
      : "",
  );
}

/** Shows `summary`, and then each of `warnings` that is not falsy. */
export function renderStatus(id, summary, ...warnings) {
  const createWarning = (text) => createElement("strong", { class: "warning" }, ` ${text}`);
  setChildren(id, summary, ...warnings.filter(Boolean).map(createWarning));
}
