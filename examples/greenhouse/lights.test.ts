import { TestCell, assert, test } from "cellswarm:test";

const HOUR_MS = 3_600_000;

test("the lights follow local time into daylight saving", () => {
  const lights = new TestCell("lights.ts", "lights/room-1");
  lights.setTime("2030-03-09T05:00:00-08:00", { timeZone: "America/Los_Angeles" });
  assert.equal(lights.call("configure"), { on: false });
  // The clocks skip an hour in this night, so it has five hours.
  for (const [hours, before, after] of [
    [1, "OFF", "ON"],
    [18, "ON", "OFF"],
    [5, "OFF", "ON"],
  ] as const) {
    lights.advanceTime(hours * HOUR_MS - 1);
    assert.equal(lights.takeEvents().at(-1)?.payload, before);
    lights.advanceTime(1);
    assert.equal(lights.takeEvents().at(-1)?.payload, after);
  }
});

test("unverified time raises an alarm", () => {
  const lights = new TestCell("lights.ts", "lights/room-1");
  lights.setTime("2030-01-01T12:00:00Z", { isVerified: false });
  assert.equal(lights.call("configure"), { on: true });
  assert.equal(lights.takeSends()[0].payload.kind, "time");
});

test("deleting the cell switches the lights off", () => {
  const lights = new TestCell("lights.ts", "lights/room-1");
  lights.setTime("2030-01-01T12:00:00Z");
  lights.call("configure");
  assert.equal(lights.getCurrentValue("relay"), "ON");
  lights.deleteCell();
  assert.equal(lights.getCurrentValue("relay"), "OFF");
});
