// Line plots of recent samples.

import { createElement, formatNumber, setChildren } from "./dom.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [52, 396, 8, 112];

function findAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * [2, 4, 6, 10].find((factor) => factor * magnitude >= value);
}

/** Returns the runs of samples in which `key` was observed without interruption. */
function splitSegments(samples, key) {
  const segments = [];
  let maxNextTime = -Infinity;
  for (const sample of samples) {
    const hasValue = sample[key] !== null;
    if (hasValue && sample.time > maxNextTime) segments.push([]);
    if (hasValue) segments.at(-1).push(sample);
    maxNextTime = hasValue ? sample.maxNextTime : -Infinity;
  }
  return segments;
}

/**
 * Each sample has a `time` in milliseconds, and is joined to the next one if that is no later than
 * its `maxNextTime`. Each series is a key of the samples and a class.
 */
export function renderPlot(id, samples, series) {
  const maximum = findAxisMaximum(
    Math.max(...samples.flatMap((sample) => series.map(([key]) => sample[key] ?? 0))),
  );
  const durationMs = Math.max(samples.at(-1).time - samples[0].time, 1000);
  const getX = (time) => RIGHT - ((samples.at(-1).time - time) / durationMs) * (RIGHT - LEFT);
  const getY = (value) => BOTTOM - (value / maximum) * (BOTTOM - TOP);
  const axes = [0, maximum / 2, maximum].flatMap((value) => [
    createElement("line", { x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
    createElement(
      "text",
      { x: LEFT - 6, y: getY(value) + 4, "text-anchor": "end" },
      formatNumber(value),
    ),
  ]);
  axes.push(
    createElement("text", { x: LEFT, y: BOTTOM + 15 }, `${formatNumber(durationMs / 1000)} s ago`),
    createElement("text", { x: RIGHT, y: BOTTOM + 15, "text-anchor": "end" }, "now"),
  );
  const lines = series.flatMap(([key, className]) =>
    splitSegments(samples, key).map((segment) => {
      // A segment of one sample is drawn as a dot.
      const points = [segment[0], ...segment].map(
        (sample) => `${getX(sample.time)},${getY(sample[key])}`,
      );
      return createElement("polyline", { class: className, points: points.join(" ") });
    }),
  );
  const legend = series.map(([key, className]) => createElement("span", { class: className }, key));
  setChildren(
    id,
    createElement("svg", { viewBox: "0 0 400 132" }, ...axes, ...lines),
    createElement("p", { class: "legend" }, ...legend),
  );
}
