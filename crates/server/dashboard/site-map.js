// The map of nodes by power domain and rack, and the predicted effect of losing selected domains.

import { isMemberDown, requestJson } from "./api.js";
import { compareNames, createElement, formatNumber, getElement, setChildren } from "./dom.js";

const selectedDomains = new Set();
let predictionController;

function groupNodes(nodes, label) {
  return [...Map.groupBy(nodes, (node) => node[label])].sort(([left], [right]) =>
    compareNames(left, right),
  );
}

function classifyNode(node) {
  const { status, degradation, health } = node;
  if (isMemberDown(node)) return "error";
  if (degradation || !health || health.disk_fault || health.is_overloaded) return "warning";
  return status === "alive" ? "good" : "info";
}

function createNode(node) {
  const { name, status, degradation, address, health } = node;
  const lines = [`${name} (${address}): ${status}`];
  if (degradation) lines.push(`degraded: ${degradation.replace("_", " ")}`);
  if (health) {
    lines.push(
      `${health.replica_count} replicas, ${health.hosted_cell_count} hosted cells`,
      `disk: ${health.disk_fault ?? "working"}`,
    );
  }
  return createElement("span", {
    class: `node ${classifyNode(node)}`,
    role: "img",
    title: lines.join("\n"),
  });
}

function createDomain([power, nodes]) {
  const checkbox = createElement("input", { type: "checkbox", "data-key": power });
  Object.assign(checkbox, { checked: selectedDomains.has(power), disabled: !power });
  checkbox.onchange = () => {
    if (!selectedDomains.delete(power)) selectedDomains.add(power);
    setChildren("prediction");
    refreshPrediction();
  };
  const racks = groupNodes(nodes, "rack").map(([rack, rackNodes]) =>
    createElement(
      "div",
      { class: "rack" },
      createElement("span", { class: "hint" }, rack || "no rack label"),
      ...rackNodes.map(createNode),
    ),
  );
  return createElement(
    "div",
    { class: "domain" },
    createElement("label", {}, checkbox, power || "no power label"),
    nodes.every(isMemberDown) ? createElement("strong", { class: "error" }, " has failed") : "",
    ...racks,
  );
}

export async function refreshPrediction() {
  predictionController?.abort();
  const { signal } = (predictionController = new AbortController());
  if (selectedDomains.size === 0) return;
  const domains = [...selectedDomains];
  try {
    const cells = await requestJson("/v1/status/prediction", {
      method: "POST",
      body: JSON.stringify({ power_domains: domains }),
      signal,
    });
    const availableClass = cells.at_risk ? "warning" : "good";
    getElement("prediction").className = cells.unavailable ? "error" : availableClass;
    const [unavailable, atRisk, degraded] = [cells.unavailable, cells.at_risk, cells.degraded].map(
      formatNumber,
    );
    setChildren(
      "prediction",
      `Without ${domains.join(", ")}: ${unavailable} cells unavailable, ${atRisk} at risk, ${degraded} degraded.`,
    );
  } catch (error) {
    if (signal.aborted) return;
    getElement("prediction").className = "error";
    setChildren("prediction", `No prediction: ${error.message}`);
  }
}

export function renderSiteMap({ nodes, tolerated_failures: tolerated }) {
  setChildren(
    "tolerance",
    `With all members up, every cell survives the loss of any ${tolerated.nodes} nodes, ` +
      `${tolerated.power_domains} power domains or ${tolerated.racks} racks. ` +
      "What if a strip fails? Select it to find out.",
  );
  setChildren("site-map", ...groupNodes(nodes, "power").map(createDomain));
}
