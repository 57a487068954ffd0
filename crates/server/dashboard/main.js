// Chooses the page from the URL fragment, and refreshes it while the tab is visible.

import { TOKEN_KEY } from "./api.js";
import { openCellPage } from "./cell-page.js";
import { formatCellHash, getElement, setChildren } from "./dom.js";
import { refreshOverview } from "./overview.js";

const RETRY_INTERVAL_MS = 1000;
let pageController;

async function showPage() {
  pageController?.abort();
  const { signal } = (pageController = new AbortController());
  const cell = new URLSearchParams(location.hash.slice(1)).get("cell");
  const isSignedIn = sessionStorage.getItem(TOKEN_KEY) !== null;
  const pageId = !isSignedIn ? "sign-in" : cell ? "cell" : "overview";
  for (const page of document.querySelectorAll("main")) page.hidden = page.id !== pageId;
  getElement("search").hidden = getElement("sign-out").hidden = !isSignedIn;
  if (!isSignedIn) return;

  const refreshPage = cell ? openCellPage(cell) : refreshOverview;
  while (!signal.aborted) {
    const intervalMs = document.hidden ? RETRY_INTERVAL_MS : await runRefresh(refreshPage, signal);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/** Returns the time until the next refresh. */
async function runRefresh(refreshPage, signal) {
  try {
    const intervalMs = await refreshPage(signal);
    setChildren("error");
    return intervalMs;
  } catch (error) {
    if (!signal.aborted)
      setChildren(
        "error",
        error.code ? error.message : `This page is out of date: ${error.message}`,
      );
    if (error.code === "unauthorized") signOut();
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
getElement("search").onsubmit = ({ target: form }) => {
  location.hash = formatCellHash(form.cell.value);
};
getElement("sign-out").onclick = signOut;
window.onhashchange = showPage;
showPage();
