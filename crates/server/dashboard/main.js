// Chooses the page from the URL fragment, and refreshes it while the tab is visible.

import { TOKEN_KEY, getCurrentOrigin, isCellName, requestJson, setMembers } from "./api.js";
import { clearSearch, openCellList } from "./cell-list.js";
import { openCellPage } from "./cell-page.js";
import { getElement, setChildren, setTimeZone } from "./dom.js";
import {
  connectFilterForm,
  openAuditPage,
  openDevicePage,
  openTypePage,
  openValuePage,
} from "./list-pages.js";
import { openOverview } from "./overview.js";

const RETRY_INTERVAL_MS = 1000;
const SITE_INTERVAL_MS = 2000;
/** By the ID of its element: a page's title, and a function that returns its refresh function. */
const PAGES = new Map([
  ["sign-in", ["Sign in", () => null]],
  ["overview", ["Overview", openOverview]],
  ["cell", ["", openCellPage]],
  ["cell-list", ["Cells", openCellList]],
  ["values", ["Values", openValuePage]],
  ["devices", ["Devices", openDevicePage]],
  ["audit", ["Audit log", openAuditPage]],
  ["types", ["Types", openTypePage]],
]);
const NAMED_PAGE_IDS = ["values", "devices", "audit", "types"];
let pageController;
let nextSiteTime = 0;

function selectPage(filters) {
  if (sessionStorage.getItem(TOKEN_KEY) === null) return "sign-in";
  if (NAMED_PAGE_IDS.includes(filters.page)) return filters.page;
  if (filters.cell) return isCellName(filters.cell) ? "cell" : "cell-list";
  return "search" in filters ? "cell-list" : "overview";
}

/** Shows the page of these URL parameters anew, also if it is the current one. */
function navigate(parameters) {
  const hash = `#${new URLSearchParams(parameters)}`;
  if (location.hash === hash) history.replaceState(null, "");
  else history.pushState(null, "", hash);
  showPage();
}

async function showPage() {
  pageController?.abort();
  const { signal } = (pageController = new AbortController());
  const filters = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const pageId = selectPage(filters);
  const [title, openPage] = PAGES.get(pageId);
  // Back and Forward return to an entry with a state, whose scroll position the browser restores.
  const isRevisit = history.state !== null;
  history.replaceState(true, "");
  if (!isRevisit) scrollTo(0, 0);
  document.title = `${title || filters.cell} · cellswarm`;
  for (const page of document.querySelectorAll("main")) page.hidden = page.id !== pageId;
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.dataset.page === pageId ? "page" : null;
  connectFilterForm(pageId, filters, navigate);
  const refreshPage = openPage(filters, signal, isRevisit);
  for (const id of ["pages", "search", "sign-out"]) getElement(id).hidden = !refreshPage;
  if (refreshPage) setChildren("error");
  setStale(Boolean(refreshPage));
  while (refreshPage && !signal.aborted) {
    if (document.hidden) setStale(true);
    const intervalMs = document.hidden ? RETRY_INTERVAL_MS : await runRefresh(refreshPage, signal);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/** Stale content loses its colours, so that it cannot be read as a healthy site. */
function setStale(isStale) {
  document.body.classList.toggle("stale", isStale);
}

/** Reads the nodes for a failover, and the time zone. Neither needs a quorum. */
async function refreshSite(signal) {
  if (performance.now() < nextSiteTime || !getElement("overview").hidden) return;
  const [{ members }, { zone }] = await Promise.all(
    ["/v1/members", "/v1/time"].map((path) => requestJson(path, { signal })),
  );
  setMembers(members);
  setTimeZone(zone);
  nextSiteTime = performance.now() + SITE_INTERVAL_MS;
}

/** Returns the time until the next refresh. */
async function runRefresh(refreshPage, signal) {
  try {
    await refreshSite(signal);
    const intervalMs = await refreshPage();
    signal.throwIfAborted();
    const origin = getCurrentOrigin();
    setChildren("origin", origin === location.origin ? "" : `Connected through ${origin}`);
    setChildren("error");
    setStale(false);
    return intervalMs;
  } catch (error) {
    if (signal.aborted) return 0;
    const isRefused = error.code === "unauthorized";
    setChildren("error", isRefused ? error.message : `This page is out of date: ${error.message}`);
    setStale(true);
    if (isRefused) signOut();
    return RETRY_INTERVAL_MS;
  }
}

/** The next token may cover other cells, so nothing that this one has read remains. */
function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  for (const element of document.querySelectorAll("table, #findings")) element.replaceChildren();
  clearSearch();
  nextSiteTime = 0;
  showPage();
}

document.addEventListener("submit", (event) => event.preventDefault());
getElement("sign-in").onsubmit = ({ target: form }) => {
  sessionStorage.setItem(TOKEN_KEY, form.token.value.trim());
  form.reset();
  showPage();
};
getElement("search").onsubmit = ({ target: form, submitter }) => {
  const text = form.cell.value
    .split("/")
    .map((part) => part.trim())
    .join("/");
  const opensCell = submitter.name === "open" && isCellName(text);
  const parameters = { [opensCell ? "cell" : "search"]: text };
  // Opening the current cell again would clear its form.
  if (!opensCell || location.hash !== `#${new URLSearchParams(parameters)}`) navigate(parameters);
};
getElement("sign-out").onclick = signOut;
window.onhashchange = showPage;
showPage();
