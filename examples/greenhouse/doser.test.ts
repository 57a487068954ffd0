import { TestCell, assert, test } from "cellswarm:test";

function createDoser() {
  const doser = new TestCell("doser.ts", "doser/acid");
  doser.call("recordTankLevel", 20);
  return doser;
}

test("a dose ends by itself", () => {
  const doser = createDoser();
  doser.call("startDose", { milliliters: 5 });
  doser.advanceTime(500);
  assert.equal(doser.takeEvents(), [
    { name: "relay", payload: "ON", expiresInMs: 1500, fallback: "OFF" },
    { name: "relay", payload: "OFF", fallback: "OFF" },
  ]);
});

test("a low or unknown tank level stops the pump", () => {
  const doser = createDoser();
  doser.call("startDose", { milliliters: 100 });
  assert.throws(() => doser.call("recordTankLevel", -127), "impossible");
  doser.call("recordTankLevel", 0.5);
  assert.equal(doser.call("getStatus").on, false);
  doser.call("recordTankLevel", 20);
  doser.advanceTime(600_000);
  assert.throws(() => doser.call("startDose", { milliliters: 5 }), "low or unknown");
});

test("the daily cap resets at midnight", () => {
  const doser = createDoser();
  doser.setTime("2030-06-01T23:58:00-07:00", { timeZone: "America/Los_Angeles" });
  doser.call("startDose", { milliliters: 500 });
  doser.advanceTime(60_000);
  assert.throws(() => doser.call("startDose", { milliliters: 1 }), "daily cap");
  doser.advanceTime(60_000);
  assert.equal(doser.call("startDose", { milliliters: 1 }).millilitersToday, 1);
});

test("a relay that stays on is listed until it confirms", () => {
  const [doser, alarms] = [createDoser(), new TestCell("alarms.ts", "alarms/site")];
  doser.call("startDose", { milliliters: 5 });
  for (let second = 0; second < 6; second++) {
    doser.call("acknowledgeRelay", "ON");
    doser.advanceTime(1000);
  }
  doser.deliverSends(alarms);
  assert.equal(alarms.call("list")[0].source, "doser/acid");
  doser.call("acknowledgeRelay", "OFF");
  doser.deliverSends(alarms);
  assert.equal(alarms.call("list"), []);
});
