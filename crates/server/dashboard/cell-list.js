// The page that lists the cells whose names contain a text.

import { requestJson, setMembers } from "./api.js";
import { compareNames, createCellLink, getElement, renderTable, setChildren } from "./dom.js";

const PAGE_LENGTH = 200;
const POLL_INTERVAL_MS = 200;
const MEMBER_INTERVAL_MS = 2000;

/** Returns a function that loads any requested names and returns the time until its next call. */
export function openCellList(text, signal) {
  const names = [];
  const query = new URLSearchParams({ search: text, limit: PAGE_LENGTH });
  const moreButton = getElement("more-cells");
  let requestedCount = PAGE_LENGTH;
  let hasMore = true;
  let nextMemberTime = 0;
  setChildren("cell-list-title", text ? `Cells whose names contain "${text}"` : "Cells");
  renderTable("cell-names", [], [], "Searching…");
  moreButton.hidden = true;
  moreButton.onclick = () => (requestedCount = names.length + PAGE_LENGTH);

  return async () => {
    if (performance.now() >= nextMemberTime) {
      setMembers((await requestJson("/v1/members", { signal })).members);
      nextMemberTime = performance.now() + MEMBER_INTERVAL_MS;
    }
    while (hasMore && names.length < requestedCount) {
      const { cells, next } = await requestJson(`/v1/cells?${query}`, { signal });
      names.push(...cells);
      query.set("after", next);
      hasMore = next !== null;
      const rows = names.sort(compareNames).map((name) => [createCellLink(name)]);
      renderTable("cell-names", ["Cell"], rows, hasMore ? "Searching…" : "None");
    }
    moreButton.hidden = !hasMore;
    return POLL_INTERVAL_MS;
  };
}
