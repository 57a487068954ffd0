// Chooses the page from the URL fragment, and refreshes it while the tab is visible.

import { TOKEN_KEY, getCurrentOrigin } from "./api.js";
import { openCellList } from "./cell-list.js";
import { openCellPage } from "./cell-page.js";
import { formatCellHash, getElement, setChildren } from "./dom.js";
import { refreshOverview } from "./overview.js";

const RETRY_INTERVAL_MS = 1000;
let pageController;

/** Returns the ID of the page's element, and the function that refreshes it. */
function openPage(signal) {
  const query = new URLSearchParams(location.hash.slice(1));
  if (sessionStorage.getItem(TOKEN_KEY) === null) return ["sign-in"];
  setChildren("error");
  if (query.get("cell")) return ["cell", openCellPage(query.get("cell"), signal)];
  if (query.has("search")) return ["cell-list", openCellList(query.get("search"), signal)];
  return ["overview", () => refreshOverview(signal)];
}

async function showPage() {
  pageController?.abort();
  const { signal } = (pageController = new AbortController());
  const [pageId, refreshPage] = openPage(signal);
  for (const page of document.querySelectorAll("main")) page.hidden = page.id !== pageId;
  getElement("search").hidden = getElement("sign-out").hidden = !refreshPage;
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

/** Returns the time until the next refresh. */
async function runRefresh(refreshPage, signal) {
  try {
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

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  showPage();
}

document.addEventListener("submit", (event) => event.preventDefault());
getElement("sign-in").onsubmit = ({ target: form }) => {
  sessionStorage.setItem(TOKEN_KEY, form.token.value.trim());
  form.reset();
  showPage();
};
getElement("search").onsubmit = ({ target: form, submitter }) => {
  const parts = form.cell.value.split("/").map((part) => part.trim());
  const text = parts.join("/");
  const opensCell = submitter.name === "open" && parts.length === 2 && parts.every(Boolean);
  const previousHash = location.hash;
  location.hash = opensCell ? formatCellHash(text) : new URLSearchParams({ search: text });
  if (!opensCell && location.hash === previousHash) showPage();
};
getElement("sign-out").onclick = signOut;
window.onhashchange = showPage;
showPage();
