import { TestCell, assert, test } from "cellswarm:test";

test("adds only integers", () => {
  const counter = new TestCell("TYPE_NAME.ts", "TYPE_NAME/a");
  assert.equal(counter.call("add", { amount: 2 }), 2);
  assert.throws(() => counter.call("add", { amount: 0.5 }), "must be an integer");
  assert.equal(counter.takeEvents(), [{ name: "changed", payload: 2, fallback: 0 }]);
});
