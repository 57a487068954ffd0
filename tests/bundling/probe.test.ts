import { TestCell, assert, test } from "cellswarm:test";

test("zod validates payloads", () => {
  const probe = new TestCell("probe.ts");
  probe.call("record", { ph: 6.5 });
  assert.throws(() => probe.call("record", { ph: 15 }), "too_big");
  assert.equal(probe.getState("ph"), 6.5);
});
