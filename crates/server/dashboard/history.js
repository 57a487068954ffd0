// The plot of one series of a cell: the mean of each interval, and the band of its minimum and maximum.

import { formatCellPath, requestJson } from "./api.js";
import { createElement, formatTime, getElement, setChildren } from "./dom.js";

const [LABEL_MARGIN, RIGHT_MARGIN, TOP, BOTTOM, HEIGHT] = [6, 8, 10, 200, 222];
const DIGIT_WIDTH = 8;
const REFRESH_INTERVAL_MS = 10_000;

/** The default precision hides only the rounding errors of binary fractions. */
function formatSample(number, maximumSignificantDigits = 15) {
  const isExtreme = number !== 0 && Math.abs(Math.log10(Math.abs(number))) > 15;
  const notation = isExtreme ? "scientific" : "standard";
  return number.toLocaleString("en", { maximumSignificantDigits, notation });
}

/** Returns round values that enclose `minimum` and `maximum`. */
function listAxisValues(minimum, maximum) {
  // Dividing first cannot overflow.
  const minStep = Math.max(maximum / 4 - minimum / 4, Math.abs(maximum) * 1e-5) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  const first = Math.floor(minimum / step);
  const length = Math.max(Math.ceil(maximum / step) - first, 1) + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/** Returns the runs of samples without a gap, which is over twice their usual distance. */
function splitSegments(samples) {
  const distances = samples.slice(1).map((next, index) => next.time_ms - samples[index].time_ms);
  const usualDistance = distances.toSorted((left, right) => left - right)[distances.length >> 1];
  const segments = [[samples[0]]];
  for (const [index, distance] of distances.entries()) {
    if (distance > 2 * usualDistance) segments.push([]);
    segments.at(-1).push(samples[index + 1]);
  }
  return segments;
}

function describeSample({ time_ms, minimum, mean, maximum, count, is_time_verified }) {
  const [low, high] = [formatSample(minimum), formatSample(maximum)];
  // The mean gets the precision of its bounds, so that it does not appear outside them.
  const digitCounts = [low, high].map((text) => text.replace(/\D/g, "").length);
  const middle = formatSample(mean, Math.min(Math.max(6, ...digitCounts), 15));
  const time = formatTime(time_ms) + (is_time_verified ? "" : " (unverified)");
  return `${time}: mean ${middle}, from ${low} to ${high}, n = ${count}`;
}

function renderPlot(name, { interval_ms, samples }, endTime) {
  const last = samples.at(-1);
  setChildren("history-sample", last ? describeSample(last) : "No samples in this period.");
  if (!last) return setChildren("history-plot");
  const width = Math.max(getElement("history-plot").clientWidth, 240);
  const [startTime, right] = [samples[0].time_ms, width - RIGHT_MARGIN];
  const duration = Math.max(endTime, last.time_ms + interval_ms) - startTime;
  const values = listAxisValues(
    Math.min(...samples.map((sample) => sample.minimum)),
    Math.max(...samples.map((sample) => sample.maximum)),
  );
  const labelLength = Math.max(...values.map((value) => formatSample(value).length));
  const left = labelLength * DIGIT_WIDTH + 2 * LABEL_MARGIN;
  const getX = ({ time_ms }) =>
    left + ((time_ms + interval_ms / 2 - startTime) / duration) * (right - left);
  const getY = (value) =>
    BOTTOM - ((value - values[0]) / (values.at(-1) - values[0])) * (BOTTOM - TOP);
  const formatPoints = (segment, key) =>
    segment.map((sample) => `${getX(sample).toFixed(1)},${getY(sample[key]).toFixed(1)}`).join(" ");
  const createLabel = (x, y, anchor, text) =>
    createElement("text", { x, y, "text-anchor": anchor }, text);
  const axes = values.flatMap((value) => [
    createElement("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
    createLabel(left - LABEL_MARGIN, getY(value) + 4, "end", formatSample(value)),
  ]);
  const shapes = splitSegments(samples).flatMap((segment) => [
    createElement("polygon", {
      points: `${formatPoints(segment, "maximum")} ${formatPoints(segment.toReversed(), "minimum")}`,
    }),
    // A segment of one sample is drawn as a dot.
    createElement("polyline", { points: formatPoints([segment[0], ...segment], "mean") }),
  ]);
  const attributes = { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": name };
  setChildren(
    "history-plot",
    createElement(
      "svg",
      { ...attributes, class: "info" },
      ...axes,
      createLabel(left, HEIGHT - 4, "start", formatTime(startTime)),
      createLabel(right, HEIGHT - 4, "end", "now"),
      ...shapes,
    ),
  );
  const plot = getElement("history-plot").firstChild;
  plot.onpointermove = plot.onpointerdown = ({ clientX }) => {
    const x = ((clientX - plot.getBoundingClientRect().left) * width) / plot.clientWidth;
    const getDistance = (sample) => Math.abs(getX(sample) - x);
    const nearest = samples.reduce((best, sample) =>
      getDistance(sample) < getDistance(best) ? sample : best,
    );
    setChildren("history-sample", describeSample(nearest));
  };
}

/** Returns a function that refreshes the plot of `cell`, if that is due. */
export function openHistory(cell, signal) {
  const { series: seriesField, since: sinceField } = getElement("history-form");
  const readSelection = () => `${seriesField.value} ${sinceField.value}`;
  let nextRefreshTime = 0;
  let renderLatest;
  getElement("history").hidden = true;
  setChildren("history-series");
  clearPlot("Loading…");

  async function refreshPlot() {
    const [name, selection] = [seriesField.value, readSelection()];
    const path = `${formatCellPath(cell, "history", name)}?since=${sinceField.value}`;
    const [history, time] = await Promise.all(
      [path, "/v1/time"].map((path) => requestJson(path, { signal })),
    );
    if (selection !== readSelection()) return;
    renderLatest = () => renderPlot(name, history, time.unix_ms);
    renderLatest();
  }
  /** The plot of another cell, series or range must not remain under the new selection. */
  function clearPlot(text) {
    renderLatest = undefined;
    setChildren("history-plot");
    setChildren("history-sample", text);
  }
  function showError(error) {
    if (!signal.aborted) clearPlot(error.message);
  }
  getElement("history-form").onchange = () => {
    clearPlot("Loading…");
    refreshPlot().catch(showError);
  };
  addEventListener("resize", () => renderLatest?.(), { signal });

  return async () => {
    if (performance.now() < nextRefreshTime) return;
    const { series } = await requestJson(formatCellPath(cell, "history"), { signal });
    const selected = seriesField.value;
    setChildren("history-series", ...series.map((name) => createElement("option", {}, name)));
    if (series.includes(selected)) seriesField.value = selected;
    getElement("history").hidden = !series.length;
    if (series.length) await refreshPlot().catch(showError);
    nextRefreshTime = performance.now() + REFRESH_INTERVAL_MS;
  };
}
