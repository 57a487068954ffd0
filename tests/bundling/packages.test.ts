import { TestCell, assert, test } from "cellswarm:test";

test("lodash, immer and simple-statistics compute their results", () => {
  const summary = new TestCell("packages.ts").call("summarize", [1, 2, 4]);
  assert.equal(summary, { pairs: [[1, 2], [4]], median: 3 });
});
