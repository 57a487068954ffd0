// The page that lists the cells whose names contain a text.

import { formatCellPath, isCellName, requestJson } from "./api.js";
import { compareNames, createCellLink, formatCount, setChildren } from "./dom.js";
import { renderLongTable, renderStatus } from "./long-table.js";

const MAX_NAME_COUNT = 5000;
const IDLE_INTERVAL_MS = 2000;
const COLUMNS = [{ title: "Cell", getKey: (name) => name, render: createCellLink }];
/** The latest search, which Back shows again. */
let search;

function renderNames({ text, names, view, hasMore, isPartial }) {
  const isExact = (name) => [name, name.split("/")[1]].includes(text);
  const sortedNames = [...names].sort(
    (left, right) => isExact(right) - isExact(left) || compareNames(left, right),
  );
  const isTruncated = hasMore && names.size >= MAX_NAME_COUNT;
  renderLongTable("cell-names", COLUMNS, sortedNames, view);
  renderStatus(
    "cell-list-status",
    `${formatCount(names.size, "cell")}${hasMore && !isTruncated ? " so far. Searching…" : "."}`,
    isTruncated && "More cells match, and these are an arbitrary part. Enter more of the name.",
    isPartial && "A part of the swarm does not answer, so cells may be missing or deleted.",
  );
}

/** Returns the existing cells that have exactly this name, in any type. */
async function findExactMatches(text, signal) {
  const types = text.includes("/") ? null : (await requestJson("/v1/types", { signal })).types;
  const cells = types?.map(({ type }) => `${type}/${text}`) ?? [text];
  const readCell = (cell) => requestJson(formatCellPath(cell), { signal });
  const results = await Promise.allSettled(cells.filter(isCellName).map(readCell));
  return results.flatMap(({ value }) => (value?.is_deleted === false ? [value.cell] : []));
}

async function loadNextPage(current, signal) {
  const query = new URLSearchParams({ search: current.text, limit: MAX_NAME_COUNT / 5 });
  if (current.after) query.set("after", current.after);
  if (current.isPartial) {
    for (const name of ["skip_unavailable", "include_deleted"]) query.set(name, true);
  }
  const { cells, next } = await requestJson(`/v1/cells?${query}`, { signal });
  if (next && current.names.size + cells.length >= MAX_NAME_COUNT)
    cells.push(...(await findExactMatches(current.text, signal).catch(() => [])));
  for (const name of cells) current.names.add(name);
  Object.assign(current, { after: next, hasMore: next !== null });
}

/** Returns a function that loads the names and returns the time until its next call. */
export function openCellList({ cell, search: text = cell }, signal, isRevisit) {
  if (!isRevisit || search?.text !== text)
    search = { text, names: new Set(), view: {}, hasMore: true };
  const current = search;
  setChildren("cell-list-title", text ? `Cells whose names contain "${text}"` : "Cells");
  setChildren("cell-names");
  renderNames(current);

  return async () => {
    if (!current.hasMore || current.names.size >= MAX_NAME_COUNT) return IDLE_INTERVAL_MS;
    try {
      await loadNextPage(current, signal);
    } catch (error) {
      if (error.code !== "unavailable" || current.isPartial) throw error;
      current.isPartial = true;
    }
    renderNames(current);
    return 0;
  };
}

export function clearSearch() {
  search = undefined;
}
